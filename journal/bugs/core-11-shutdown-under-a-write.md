# core-11: a shutdown does not end the rest of a write to a Unix socket

Found by an independent tester of the core.

**Cause.** The rest waited in `ppoll`, and a full Unix socket shows no event for a shutdown of its writing direction.

**Fix.** That rest waits in the call itself. It is a `sendmsg` with `MSG_NOSIGNAL`, since the original raises no `SIGPIPE` after its first bytes. A poll with a timeout would have woken idle actors for ever.

**Cost.** A handler with `SA_RESTART` does not end it until it has moved a byte, just as it would not end a write that found the socket full.

**Other calls.** `pwritev2` becomes that `sendmsg` too. `sendfile` and `sendmmsg` wait in their own call: by the kernel's source, as I recall it, each is several writes, and raises `SIGPIPE` at a shutdown without any cut.

**What stays.** A thread whose filter refuses `sendmsg` polls. Its own `write` would raise a `SIGPIPE` that the original would not, and a late return is the lesser harm.

**Test.** `TestAShutdownEndsTheRestOfAWrite` hangs without the fix.

**Attempt to break it,** by an independent tester: it held. The first case passes, and `write`, `writev` and `sendfile` to Unix sockets kept their counts and data through 367 generations, six moves and four fences.
