# A move killed a command whose caller read slowly

**How it showed.** A minute after the move the command was hung up, and `exec` failed after 9 of 60 MB.

**Cause.** The caller attaches again only when it has read up to `moved`. Meanwhile the new worker counted no reader.

**Fix.** `HoldCommand` counts as an owner who takes nothing, and follows the actor without waking it. The controller and the Go client each open one once passing output on has taken them a second in all. The client needs its own, since the controller's call may have ended with all of it in buffers.

**Cost.** A new call, and up to two more streams for a slow reader. A worker of 3e6ac60 refuses it, and behaves as before.

**Tests.** `TestAHeldCommandIsNotHungUp` and `TestReadersAtRestLoseNothingToAMoveOrASuspension`; both fail without the fix. The case passes.

**Attempt to break it.** The case passes again, and so does the test of readers at rest on two busy cores. Reading the code found nothing.
