# inventory A6: a blocking transfer ends short under a filter, or during a load

**Showed** in the tests below, as a blocking `write` that returned a part of its length.

**Cause.** A thread with its own seccomp filter was never sent on to the rest of its transfer, as the filter might kill it for that. During a load on demand threads are traced, so a signal that the program ignores interrupts them.

**Fix.** The stop runs the thread's filters on the very calls that it would make (`x/net/bpf`). If they allow the rest, it is made; if they refuse only `ppoll`, the thread waits in the transfer itself. At the end of a load, an ignored signal that has cut a transfer short is dropped, and the rest is made in the same way.

**Cost.** A filtered thread that is leaving a transfer costs one request for each filter. Without `ppoll`, a handler with `SA_RESTART` lets the rest go on where the original call would have returned its count.

**Not done.** A filter that refuses the rest leaves the short count. So does an ignored signal that wakes one thread in a transfer during a load and is taken by another.

**Tests.** `TestACutShortensNoWriteThatAFilterLetsGoOn` and `TestAnIgnoredSignalShortensNoWriteDuringALoad` each fail without their fix.

**Attempt to break it.** A second look only read the change and ran its tests again, and found nothing.

`TestATransferThatCannotBeCarriedOnReturnsItsTrueCount` holds the count under such a filter to what has moved.

**More calls.** `preadv`, `preadv2`, `pwritev2`, `sendmmsg` and `recvmmsg` are now carried on by the same sequel, as is a transfer that a filter only shows to a debugger. `preadv2`, `pwritev2` and `splice` no longer fail on a socket with a timeout. Older kernels leave the interruption of `recvmmsg` as the socket's error, which the stop takes away; 7.3 leaves none, so no test has run that. `TestACutEndsNoRareTransferEarly` covers the rest.

**What stays.** A rest that a filter refuses can be made only while a tracer suspends that filter, and it may block for ever.

**A third look** broke `recvmmsg` with a timeout. The kernel looks at that only after each message, and the rest started it again when the next one came. So a call that should have returned with that message waited for another, perhaps for ever. The time that is left is known only as of the last message, so such a call now returns its count at the cut, as it did in the last release and as its caller must expect. `TestACutProlongsNoReceiptOfMessagesPastItsTimeout` hung without that.

These held through cuts and moves: `recvmmsg` on UDP with and without `MSG_WAITFORONE`, `sendmmsg` on TCP, with a send timeout and to a peer that closes, `splice` in both directions until its socket's timeout, and `preadv` and `preadv2` of `/dev/zero`.

**A fourth look.** With one message received, a `recvmmsg` with a timeout held through a cut and a move on UDP, and a cut on a Unix socket, and left no error in the socket. With none received it did not: the kernel restarts the call with its whole timeout, as after `SIGSTOP`. A message that should have ended the call then leaves it waiting for another.
The stop now takes the length of the sleep, as it does for other waits, off the call's `timespec`, which the kernel overwrites anyway when messages come. Pauses are not counted. The story `overdue` of `TestACutProlongsNoReceiptOfMessagesPastItsTimeout` hung without that.

**Why the filter's case cannot be fixed.** The kernel has no way to go on with a call that has returned a count, so the rest is a new call, and a filter cannot be removed or outvoted. Only a tracer that stays attached can suspend it, for all the calls of that thread, and it would have to outlive workers and follow the actor through restores.
A thread whose tracer died would meet the filter in the middle of the rest, and might be killed. The short count is the lesser harm.

**Attempt to break it,** by an independent tester: `recvmmsg` with a timeout of its own neither failed nor hung through 367 generations and six moves. A load can still [shorten a transfer](core-8-ignored-signal-during-a-load.md).

## `splice` and `copy_file_range`

Both may return short by contract, and the first plan was to define that. But so may `write`, and a program that does not repeat `copy_file_range` gets a shorter file only under Stet. The obstacle was only that the length is the fifth argument, which the record lacks.

**Fix.** Such a thread gets a second record, and returns from the sequel through a few instructions that give R8 and R9 back. A longer record would have moved fields that the last release's code uses, and the first record is free again too early to hold them.
A `splice` is carried on if it has left bytes in its pipe, and its target blocks and is no pipe. Any other ends with what there is or what fits, also without a cut. The rest has `SPLICE_F_NONBLOCK`, so it never waits for more input, and it waits in the call, which holds both files. A stop now checks both descriptors for a close.

**Tests.** `TestACutShortensNoSpliceOrCopy` and the story `splice_astray`. Without the fix that story failed, and the test did not end in 20 s.

**Defined.** Besides the filter's case, three calls keep their true count, because no second call does what the first would have: a `recvmmsg` with a timeout (above), a `recvmsg` with `MSG_WAITALL` and a control buffer, whose room the kernel has overwritten with what it used,
and a `sendmmsg` of whose message a stream has taken a part. The last could be finished by a `sendmsg` and then a second `sendmmsg`, which the sequel, with its one call, cannot chain. That was not built: the message's `msg_len` tells its caller of the part.

**Attempt to break it, by a model that had not written the fix.** A C program, dynamic and static, had 12 threads in `write`, `writev`, `splice` and `sendfile` of 1 MiB to slow pipes, Unix and TCP sockets. With a checkpoint each second, each went through 12 moves, 8 of them to or from a worker of 235eed42. No byte was wrong, and only `splice` was short, as that release leaves it. On this release alone, through 4 moves, 4 restarts of the worker, a death and a suspension, none of 232 transfers was short.
The half-sent `sendmmsg` was fixed later, in `part.go`. Its sendmsg has a copy of the frame by which an unwinder finds the program, which no test of cancellation has run.
The stories `unix_parts`, `tcp_parts` and `vain_part` cut it in three messages. The usual continuation is set up for the later messages, and in front of it a second record whose `sendmsg` returns through code that stores `msg_len`.
