# A call that is about to restart is taken for one that has moved bytes

Found by the fix's author, by reading for [check-14](check-14-short-transfer.md). It was never seen to happen by itself.

**Cause.** To restart a call, the kernel puts its number in RAX and sets the thread back by one instruction. Until the thread has left the kernel, it still names that call. A stop that caught it there read the 1 of `write` as a count of one byte.
The rest was made from the second byte on, and its sum then ran as a system call. That takes a restart without a tag, as after a stop that was given up, and a thread that loses its processor just then.

**Fix.** A thread that has its call's number in RAX, stands at a `SYSCALL` and is not where RCX says counts as in no call.

**Test.** `TestACallThatIsAboutToRestartIsNotTakenForOneThatHasMovedBytes` gives a stopped thread those registers, and fails without the fix.
