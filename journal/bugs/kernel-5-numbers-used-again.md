# kernel-5: numbers of removed objects were given out again

Found by an independent tester of the kernel's state.

**How it showed.** Node watched a file that was then deleted. After a move its next watch got the same number, and both watchers reported the new file under the old name.

**Cause.** A restore went on from the highest number in use, where Linux goes on from the last that it gave out.

**Fix.** A cut reads each inotify instance's next number from the kernel's memory. Without BTF, and for older generations, a restore does as before.

**Cost.** Four reads of the kernel in a pause for each instance.

**Test.** `TestAFileIsItsInode/forgotten_watch` failed without it.

**Attempt to break it,** by an independent tester: it held. Node's watchers were right in the first case, and numbers went on through moves, suspensions and host deaths. Generations of 3e6ac60 and 6cb1b4d restored as before.

## System V objects and POSIX timers

Their ids came again too, so a stale id reached a new object where Linux gives `EINVAL`.

**Fix.** A cut reads the cursors from the kernel's memory: `seq` and `last_idx` of the three tables, and each process's next timer id, which rides on a query that the cut makes anyway. A restore makes and removes objects until it is there.

- `msg_next_id` and its like do not help: an object with a chosen id leaves the cursor alone. For the same reason the skipping comes first, before any restored object stands in its way.
- The index wraps at 64, and each wrap adds one to `seq`, so the end of the range is 4 million objects away. Keeping 41 of them leaves 23 for each round. More would raise the point at which it wraps.
- The worst case, at a load of 30 on 32 cores: 2.7 s for semaphores, 2.9 s for queues and 11.5 s for segments. It is in proportion to what the actor has made, so a thousand objects cost milliseconds. A bound would have traded a right answer for time.
- From Linux 6.15 one timer with a chosen id sets the cursor. Before that each id costs two calls and the range is 2^31, so a gap of over 2^20 is not skipped: the ids then start again far below the recent ones, as at a wrap. That path was not run.

**Test.** `TestState/used_ids`.
