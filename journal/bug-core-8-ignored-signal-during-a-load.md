# core-8: an ignored signal fails `epoll_wait` during a load

Found by an independent tester of the core.

**Cause.** Threads are traced during a load, so the kernel queues an ignored signal and wakes a thread for it. If a sibling took it first, the woken one returned `EINTR`.

**Fix.** The escort looks at the result of each call that any wake fails, and has it restart unless a handler runs. If it has seen such a signal, it also brings those waits to rest before it ends, since one could come as it lets go.

**Cost.** One more request for each such call during a load. A wait that is restarted starts its timeout again.

**Not done.** The very first such signal can still come in the moment in which the escort ends.

**Test.** `TestAnIgnoredSignalFailsNoWaitDuringALoad`.
