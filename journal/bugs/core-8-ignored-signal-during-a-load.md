# core-8: an ignored signal fails `epoll_wait` during a load

Found by an independent tester of the core.

**Cause.** Threads are traced during a load, so the kernel queues an ignored signal and wakes a thread for it. If a sibling took it first, the woken one returned `EINTR`.

**Fix.** The escort looks at the result of each call that any wake fails, and has it restart unless a handler runs. If it has seen such a signal, it also brings those waits to rest before it ends, since one could come as it lets go.

**Cost.** One more request for each such call during a load. A wait that is restarted starts its timeout again.

**Not done then.** The very first such signal can still come in the moment in which the escort ends.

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

**Left then.** The first such signal could still come as the escort ended, and so could one for a transfer that is not asleep just then. With a thread that keeps forking, that program showed neither that nor `EINTR` in 200 more loads. No test shows it.
On a cluster, the tester's case (an ignored signal each 0.3 ms, with routine cuts) had no short write in 94 resumptions with the fix, and one `EINTR`, whose cause was not found. Without the fix it had neither in 110, so those runs tell the two builds apart in neither respect.

**Attempt to break it,** by an independent tester, of the fix for transfers. Three processes wrote numbered bytes to a pipe, a Unix socket and a TCP connection, beside six threads in `epoll_wait` and an ignored signal each 0.3 ms.
They had 30 short writes in 225 loads before the fix and one in 231 with it. No byte was wrong and no wait failed in either, nor in 160 more resumptions of the earlier case. So the one `EINTR` that the fix's author saw was not repeated, and its cause is unknown.

Reading the code showed one regression. Without BTF, the escort's end woke a sleeping write after any thread had met such a signal, and then could not read the mark, so the write ended short.
A transfer that the escort itself has woken now needs no mark. `TestALoadShortensNoWriteWithoutBTF` hides the mark, and failed without that. No kernel without BTF was at hand.

Another tester read that change and found no fault: where the mark can be read, the escort's interrupt sets it anyway. Its test passed 20 times.

## The end of a load

**Cause.** The escort left sleeping threads in their calls, traced, until its tracer's thread had ended. A signal in that moment woke one, and nobody was left to mend its call.
The earlier fixes brought some of them to rest, and only if a signal had been seen before.

**How I knew.** A storm of signals during the whole load showed nothing in 24 loads: every thread takes one and stands still, which is safe. Signals that begin when a spinning thread is seen to stop, which happens only at the escort's end, failed the leader's `epoll_wait` in 16 loads of 24.
So this is the likely cause of the one `EINTR` above that was never explained; that run kept nothing to prove it by. Nothing in it needs a second thread, apart from the test's trigger.

| Option | Verdict |
|---|---|
| Load a process with several threads before it runs | It leaves that moment for a process with one, and costs what the next table shows |
| Hold back whatever could send an ignored signal | Reasoned only. Timers, terminals, `tgkill`, `SIGIO` and changes of a handler would each need a rule |
| **End the escort with a whole stop** | Built |

**Fix.** When the load is over, the escort looks at the sleepers as a stop does, brings every thread to rest, and hands them to the group. They are settled and released by the code of a checkpoint, in its order, so their timeouts also get tags and alarms.
That deleted the escort's own rules for whom to wake and whom to let go first. It passes over a thread in a long call that no signal ends or is addressed to. After a failed load it stops nobody, since a thread might wait for its page for ever.
Without BTF the mark of a woken thread cannot be read, so every short transfer is now examined.

**Cost.** One more stop at the end of a load, just before the one that moves the write protection.

**What loading first would cost.** `stet bench --paces idle --memory 1GiB --files 64MiB --deaths 3 --drains 3`, on 8 processors of a shared machine at a load of 48 to 67, with a store on the same machine. Seconds, as the median and the worst of three:

| | Java, on demand | Java, first | Node, on demand | Node, first |
|---|---|---|---|---|
| Death to first answer | 1.54, 1.59 | 1.58, 1.88 | 1.61, 1.65 | 1.56, 1.80 |
| Its rebuild | 0.35, 0.55 | 0.63, 1.30 | 0.36, 0.46 | 0.70, 1.23 |
| Cold restore to first answer | 0.62, 0.73 | 0.70, 0.93 | 0.52, 0.59 | 1.00, 1.09 |
| Warm resume to first answer | 0.59, 0.78 | 0.58, 0.63 | 0.50, 1.07 | 0.88, 1.21 |
| Fork to the copy's first answer | 1.37, 1.94 | 0.65, 0.72 | 1.65, 1.76 | 1.35, 1.66 |

The samples are few and the machine was busy. One actor's rebuild doubles, but hides behind the lease, so its failover barely changes. A whole worker's 45 idle actors over a real link would not hide there; that was not measured.
A fork answered sooner when it was loaded first, which is worth a look of its own.

**Defined.** A write whose number another thread has closed or replaced returns its true count if an ignored signal wakes it during a load. The stop at the load's end, or the first checkpoint, [does the same](core-4-descriptor-used-again.md) a moment later, so loading first would not change what such a program can see.

**Tests.** `TestAnIgnoredSignalFailsNoWaitAtTheEndOfALoad`, which failed as above. `TestAWriteToAReplacedNumberReturnsItsTrueCountDuringALoad` replaces the known test, which demanded the whole write.

The stop at the end of a load brought [a bug of its own](load-fails-beside-a-stopped-exec.md).
