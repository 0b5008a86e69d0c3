# core-8: an ignored signal fails `epoll_wait` during a load

Found by an independent tester of the core.

**Cause.** Threads are traced during a load, so the kernel queues an ignored signal and wakes a thread for it. If a sibling took it first, the woken one returned `EINTR`.

**Fix.** The escort looks at the result of each call that any wake fails, and has it restart unless a handler runs. If it has seen such a signal, it also brings those waits to rest before it ends, since one could come as it lets go.

**Cost.** One more request for each such call during a load. A wait that is restarted starts its timeout again.

**Not done.** The very first such signal can still come in the moment in which the escort ends.

**Test.** `TestAnIgnoredSignalFailsNoWaitDuringALoad`.

**Attempt to break it,** by an independent tester: with an ignored signal each 0.3 ms, `epoll_wait` still failed in about one resumption in 12. The escort let go of a thread that stood still for such a signal while its leader was still traced, so the next one was queued and woke it.
Such a thread now waits for the release, in which a leader that is at rest goes first. `TestAnIgnoredSignalIsDroppedOnceAThreadGoesOnFromALoad` fails without that. The same program then held through 25 resumptions.

The same tester found that a transfer which such a signal wakes ends short if a sibling takes the signal, also in 3e6ac60: see below.
A program with that rate of signals and a thread that keeps forking still saw `EINTR` once in 20 resumptions. The likely cause is that a leader which sleeps in a call cannot be let go before the others.

**Attempt to break it,** by an independent tester of that second fix: it held. Without its writer, the case went through 25 resumptions. With it, it met that short write at the twelfth.
Twelve threads in `epoll_wait`, `sigtimedwait`, sleeps and timed reads went through 20 loads with an ignored signal each millisecond. No wait failed, no sleep ended early, and no queued signal with a handler was lost or doubled.

## Transfers

**Fix.** The kernel's mark on a woken thread outlasts the signal. At the end of a transfer the escort reads it. If it is set, no handler is due and the call would have gone on, the thread stands still until the load is over,
and then makes the rest as after any stop (`tracee/woken.go`). If the escort has seen such a signal, its end also brings sleeping writes and reads with `MSG_WAITALL` to rest.

The rest goes by number, so the escort counts each `close`, `dup2` and `dup3`. A transfer whose number has changed hands keeps its short count. Before, a thread that took the signal itself went on with the new file.

**Cost.** One read of the kernel for each transfer during a load. Without BTF the count stays short.

**Tests.** `TestAnIgnoredSignalThatASiblingTakesShortensNoWriteDuringALoad` failed in five runs of five without the fix, and `TestAWriteThatALoadCutsShortDoesNotGoOnWithAnotherFile` without the count of closes.
A program with numbered bytes on a pipe and two Unix sockets, four threads in `epoll_wait` and an ignored signal each 0.3 ms had 24 short transfers in 200 loads before, and none after.

**Left.** The first such signal can still come as the escort ends, and so can one for a transfer that is not asleep just then. With a thread that keeps forking, that program showed neither that nor `EINTR` in 200 more loads. No test shows it.
`TestKnownAnIgnoredSignalShortensAWriteToAReplacedNumber` shows the short count of a transfer whose number has changed hands.
On a cluster, the tester's case (an ignored signal each 0.3 ms, with routine cuts) had no short write in 94 resumptions with the fix, and one `EINTR`, whose cause was not found. Without the fix it had neither in 110, so those runs tell the two builds apart in neither respect.

**Attempt to break it,** by an independent tester, of the fix for transfers. Three processes wrote numbered bytes to a pipe, a Unix socket and a TCP connection, beside six threads in `epoll_wait` and an ignored signal each 0.3 ms.
They had 30 short writes in 225 loads before the fix and one in 231 with it. No byte was wrong and no wait failed in either, nor in 160 more resumptions of the earlier case. So the one `EINTR` that the fix's author saw was not repeated, and its cause is unknown.

Reading the code showed one regression. Without BTF, the escort's end woke a sleeping write after any thread had met such a signal, and then could not read the mark, so the write ended short.
A transfer that the escort itself has woken now needs no mark. `TestTheEndOfALoadShortensNoWriteWithoutBTF` hides the mark, and failed without that. No kernel without BTF was at hand.

Another tester read that change and found no fault: where the mark can be read, the escort's interrupt sets it anyway. Its test passed 20 times.
