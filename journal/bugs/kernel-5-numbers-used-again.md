# kernel-5: numbers of removed objects were given out again

Found by an independent tester of the kernel's state.

**How it showed.** Node watched a file that was then deleted. After a move its next watch got the same number, and both watchers reported the new file under the old name.

**Cause.** A restore went on from the highest number in use, where Linux goes on from the last that it gave out.

**Fix.** A cut reads each inotify instance's next number from the kernel's memory. Without BTF, and for older generations, a restore does as before.

**Cost.** Four reads of the kernel in a pause for each instance.

**Test.** `TestAFileIsItsInode/forgotten_watch` failed without it.

**Open.** The ids of removed System V objects and POSIX timers can come again too (`TestKnownARemovedQueuesNumberIsUsedAgain`). That shows only in a program which uses an id after its removal. No fix was tried.

**Attempt to break it,** by an independent tester: it held. Node's watchers were right in the first case, and numbers went on through moves, suspensions and host deaths. Generations of 3e6ac60 and 6cb1b4d restored as before.
