# core-4: a waiting call goes on with another file

Found by an independent tester of the core: a stalled `sendall` went on into the next connection that got its number.

**Cause.** A restart, and the rest of a transfer, name the file by number. The call that they continue held the file itself.

**Fix.** A sleeping call has its file's address on its stack in the kernel. If the number now names a file that is not there, or none, the stop ends the call with its count or with `EBADF`. Such a sleeper is not left alone.
The call cannot be kept: nothing but the call holds the old file, and no system call gives a descriptor for it.

**Cost.** Two reads of the kernel in a pause for each thread that sleeps on a file beside other threads. It needs BTF.

**Not done.** A thread that is not asleep just before the stop is not checked, nor is one whose process shares its table only with another.

**Test.** `TestAWaitingCallDoesNotGoOnWithAnotherFile` fails without the fix.

**Attempt to break it,** by an independent tester: it broke plain use. See [the call after a close](the-call-after-a-close.md). With that fixed, no call lost a file that it still had, in 35 kinds of wait through 367 generations.

## A close after the cut

**Cause.** Except on a Unix socket the rest waits in `ppoll`, which looks the number up again when it wakes. If the close came after one cut and the old file got ready before the next, the rest went to the new file.

| Option | Verdict |
|---|---|
| Wait in the call, which holds its file | A handler with `SA_RESTART` then no longer ends the write, and `TestState/transfers` hangs. A TCP rest that has moved nothing also uses up the socket's error, so the program's next write would get `SIGPIPE` for `ECONNRESET`. Kept only as the fallback below |
| Keep a hidden duplicate of the descriptor | Reasoned only. A fork would inherit it, and the pipe's reader would never see the end |
| Let a restartable sequence catch the restart | Reasoned only. As far as I know, newer kernels look at those only after an interrupt, not after a call |
| Compare `fstat` with a number in the record | Reasoned only. A restore gives pipes and sockets new numbers, and the last release would not renew the record, so every such write would end short there |
| **Compare `fstat` with a number in a register** | Built |

**Fix.** The file's identity rides in the upper half of `ppoll`'s count, which the kernel ignores. After the wait the sequel calls `fstat`, and returns the count so far if the file is another. A saved thread has only a mark there, with which the check is skipped.
Our restore fills in the new identity, and the last release's goes on as it did. The old code stays where it was in the page, so either release can go on with the other's threads. The checker's `holding` actor, whose long writes wait there, kept its promises through the stories `upgrade` and `upgrade-reversed` from 235eed42, with 37 handovers of three actors.

Where `fstat` cannot tell (a terminal's master, or a filter that refuses the call), a thread with siblings waits in the call itself.

**Cost.** One `stat` in the pause and one `fstat` in the thread, for each transfer that is carried on.

**What stays.** The few instructions between the check and the call, as for any call that the kernel restarts after `SIGSTOP`. `TestKnownTheRestOfATransferCanGoToAFileThatHasJustGotItsNumber` holds a thread there, and shows it every time.
Only the first two options above make the check and the call one step, since no call takes a file by anything but its number.

**Test.** `TestTheRestOfATransferDoesNotGoToAnotherFile`: a pipe after a cut and after a restore, with and without the gate, under such a filter, and TCP. Each has a handler with `SA_RESTART`. Its first story was a known test, and failed.
