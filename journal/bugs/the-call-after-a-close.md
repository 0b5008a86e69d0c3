# A checkpoint ends a call for the file of the call before

Found by an independent tester of the fix of [core-4](core-4-descriptor-used-again.md), which brought it in. No release had it.
Threads that read, closed their socket and went on got `EBADF` from `poll`, or a short read of `/dev/zero`: 235 times in 285 generations.

**Cause.** The stop looked at the descriptor after the thread had stopped, and took a thread that had not slept again for one that was still in the same call. It could have woken, closed the descriptor itself and begun another.

**Fix.** A descriptor counts as lost only if it was so while the thread still slept, or if a tag proves that the call is the same. The thread must also have that call's registers.

**Cost.** One more look for each such sleeper, before the pause. If a call that no stop has seen yet loses its descriptor between that look and the stop, it goes on by its number.

**Test.** `TestACutEndsNoCallForTheFileOfTheCallBefore` fails without it.

**Attempt to break it,** by an independent tester: it held. The first case gave no wrong result in 284 generations. Nor did a thread that reads with a timeout, closes and opens the same numbers again, in 137 generations with 20 loads.
