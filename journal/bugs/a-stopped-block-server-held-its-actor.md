# A stopped block server or copier held its actor for good

**Found by** a tester.

**Showed as** an actor that stood still as `running` after its `stet-volume` had got `SIGSTOP`. A checkpoint, a move and a drain hung. With `stet-copier` stopped, input to a command did the same to its checkpoints.

**Cause.** Only the tracer and the keeper were ever continued.

**Fix.** The worker sends each block server `SIGCONT` once a second, and as it attaches to one. It does the same for the copier while a request waits.
Neither is killed for being slow. A block server's death is a rollback, and it waits rightly for the store or the disk. The copier's would leave every command's write in doubt.

**Test.** `TestAStoppedBlockServerOrCopierIsContinued` fails without it. The tester's two scripts pass.

**Cost.** One signal a second for each actor, which a server that runs does not notice. One that a debugger holds still waits for that.
