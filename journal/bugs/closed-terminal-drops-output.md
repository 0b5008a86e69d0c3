# A terminal's output was dropped once its command had closed it

Found by an independent tester of the clients.

**How it showed.** Under `exec -t`, a command redirected its three streams and later wrote a prompt to `/dev/tty`. It never showed, and `exec` gave no warning.

**Cause.** The master gives `EIO` while no slave is open. The worker took that for the end of the output.

**Fix.** A terminal's output ends only with its command. While nobody has it open it always counts as ready, so the worker reads it ten times a second.

**Only reasoned about.** A slave that the worker kept open would need no polling, but each cut and restore would have to know it.

**Test.** `TestATerminalThatWasClosedForAWhileStillGivesOutput` failed without it.

**Attempt to break it,** by an independent tester. It held. Commands that had closed their terminal wrote a last line or 100,000 lines to it, read a password and input typed ahead, and were ended by Ctrl-C.
Output and input came whole through a move and a restart of the worker, and output through a checkpoint. A process that was left behind delayed no exit, and an idle actor was still suspended afterwards.
