# core-11: a shutdown does not end the rest of a write to a Unix socket

Found by an independent tester of the core.

**Cause.** The rest waited in `ppoll`, and a full Unix socket shows no event for a shutdown of its writing direction.

**Fix.** That rest waits in the call itself. It is a `sendmsg` with `MSG_NOSIGNAL`, since the original raises no `SIGPIPE` after its first bytes. A poll with a timeout would have woken idle actors for ever.

**Cost.** A handler with `SA_RESTART` does not end it until it has moved a byte, just as it would not end a write that found the socket full.

**Not done.** `sendfile`, `sendmmsg`, `pwritev2` and a thread whose filter refuses `sendmsg` still poll. `TestKnownAShutdownDoesNotEndSomeTransfers` shows it.

**Test.** `TestAShutdownEndsTheRestOfAWrite` hangs without the fix.

**Attempt to break it,** by an independent tester: it held. The first case passes, and `write`, `writev` and `sendfile` to Unix sockets kept their counts and data through 367 generations, six moves and four fences.
