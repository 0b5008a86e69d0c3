# A cancelled `commands.run` ran

**How it showed.** Eight of eight commands that were cancelled while their sandbox woke ran to their end.

**Cause.** The kill found nothing, and the thread then started the command.

**Fix.** Cancelling breaks the thread's connection and bars its repetitions. It then starts an empty command under the same request id, so that a request which is still on its way starts nothing, and kills whichever has the id.

**Cost.** One more call for each cancellation.

**Tests.** `test_a_cancelled_command_never_starts`, which uses the new parts and so was not run without them. The case failed before and passes.

**Attempt to break it.** The case passes again. `test_cancelling_kills_a_command_or_keeps_it_from_starting` cancels real calls, to a sleeping sandbox and a running one, and fails with the `aio.py` of 3e6ac60. Nothing else was found.
