# The gateway dropped the end of an upload a minute after an early reply

**Found by** an independent tester of the clients.

**How it showed.** An actor answered 202, and read the body 75 s later. Of 11 uploads of 100 to 400 kB, 8 were cut at about 127 kB with `ECONNRESET`. The client had sent everything, and heard nothing.

**Cause.** A closed pipe was reset a minute after the worker had acknowledged its bytes. They could still be in the send queue of the worker's socket, which a reset drops.

**Fix.** The minute begins when the worker says that the actor's socket has them all, and their end. Until then the pipe waits for the ten minutes that the manual gives an upload. The frames are unchanged.

**Cost.** A request whose body the actor never reads keeps its tunnel for ten minutes, not one. That counts against the actor's own share, and keeps it awake.

**Limits,** by reading. The ten minutes are for all of the last 256 KiB, since the gateway cannot see them advance. A gateway that is asked to stop waits only until the worker has them.

**Test.** `TestAClosedPipeWaitsForItsLastBytesToArrive` fails without the fix. The tester's script passes.

**Attempt to break it,** by an independent tester. The first case passes, and the test passed 50 times. Reading the change found nothing. No other case was run.
