# streams-9: bytes that a job had sent were thrown away when it exited

**How it showed.** A job sent 10 MB to a slow server, closed and exited with 0. The server was reset after 8 MB. Without an egress node it waited for ever. A client of the gateway lost the end of a last reply in the same way.

**Cause.** The exit closed the actor's link and reset its relayed connections at once, although the worker or the actor's kernel still held bytes.

**Fix.** Before the exit is committed, `Set.Flush` waits for the sockets that the program has closed, and for relayed connections whose end the far side has not confirmed.
So a host that dies meanwhile leaves no exit code 0 for bytes that never arrived, unless a routine cut fell after the exit.

**Cost.** An exit shows later by as long as the far ends take, and by 30 s if they take nothing. What the program has left running runs on meanwhile.

**Durable replies** were at first left out, in the belief that they could not leave before that commit, and got only a second after it.

**Test.** `TestWhatAProgramSendsBeforeItExitsArrives` in `test/e2e` fails on 3e6ac60 in all three ways. The case `exit-drops-sent-bytes` passes, also with `--direct`.

**Attempt to break it.** A second look had the far end stall during the flush. `rm` ended it at once, with a reset. A suspension, a move, a checkpoint and a drain waited for it, and all bytes arrived, also through a restart of the worker.
A far end that took nothing for 45 s was reset. So was one whose actor's host died in the flush, and the exit code was then 0, as said above.

A third look found that checkpoints go on during the flush, so it now waits for durable replies too. The row `durable` of the test failed before.
By hand, last replies of 5 bytes and 40 MB arrived whole, and so did one of 8 MB through a restart of the worker. When the host died in the flush, the client was told, and the actor exited elsewhere with its code and files.
Such an exit costs at least one more checkpoint.

A fourth look cut two replies short, both with an error. One was to a socket that a child of the program still had, and so was not closing. The flush now also waits for what had been written to a gateway's open connections when it began.
Killing the child first would end a cut-off stream in good order. Outbound connections that a child holds are still reset at once.
The other was durable, and the store was away for over 30 s, after which it had one second. Such replies are now flushed again once the exit is committed; a worker that restarts in that second flush resets them.
All rows of `TestAReplyThatWasWrittenBeforeAnExitArrives` failed before.
A fifth look ran that test 20 times on a loaded machine, and read the flush. It found nothing.
