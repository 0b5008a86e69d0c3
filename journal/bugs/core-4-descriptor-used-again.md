# core-4: a waiting call goes on with another file

Found by an independent tester of the core: a stalled `sendall` went on into the next connection that got its number.

**Cause.** A restart, and the rest of a transfer, name the file by number. The call that they continue held the file itself.

**Fix.** A sleeping call has its file's address on its stack in the kernel. If the number now names a file that is not there, or none, the stop ends the call with its count or with `EBADF`. Such a sleeper is not left alone.
The call cannot be kept: nothing but the call holds the old file, and no system call gives a descriptor for it.

**Cost.** Two reads of the kernel in a pause for each thread that sleeps on a file beside other threads. It needs BTF.

**Not done.** A thread that is not asleep just before the stop is not checked, nor is one whose process shares its table only with another. Except on a Unix socket, the sequel waits in `ppoll`, which looks the number up again when it wakes.
So if the close comes after a cut and the old file gets ready before the next, the rest still goes astray. Waiting in the transfer itself would let a handler with `SA_RESTART` prolong every carried write. `TestKnownTheRestOfATransferGoesByNumber` shows it.

**Test.** `TestAWaitingCallDoesNotGoOnWithAnotherFile` fails without the fix.

**Attempt to break it,** by an independent tester: it broke plain use. See [the call after a close](the-call-after-a-close.md). With that fixed, no call lost a file that it still had, in 35 kinds of wait through 367 generations.
