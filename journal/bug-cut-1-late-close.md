# A generation held a corrupt file system

**How it showed.** ext4 found a group's bitmap and descriptor at odds after a restore and went read-only, in every restore of that generation. Other generations had lost a deleted file's blocks.
`corrupt-volume-after-late-close.sh` gave 3 bad generations of 8 on the released binary.

**Cause.** A cut was one `syncfs` and a mark, with only the actor's threads stopped. The worker's read-ahead or the kernel's socket collector could close a deleted file last, and free it during the flush.

**Fix.**

- The mark is followed by another flush, and repeated until that writes nothing. There is no last try: only the pause's deadline ends the loop, and that fails the cut.
- The read-ahead opens a file for 2 MiB at a time, under a turn that a cut keeps.
- A file that is being freed, or that a stranger holds, is an inode in use with no link. The worker follows those through the inode blocks of each cut, and saves their number in the space `volume-unlinked`.
  A restore that revives fewer runs `e2fsck -y -E fixes_only`, after it has linked those that it knows.
- So does the restore of a generation without that space, which is every one stored before. An older node drops the space at its first commit, so it is never stale and needs no new level.
- So does the restore of an actor that has lost three instances in a minute of running, whatever its generation says. No damage that `e2fsck` can mend makes a loop.
- The generator runs `e2fsck -n` on each volume before it is mounted.

**Not `FIFREEZE`** (only reasoned about). A worker that is killed in a pause would leave the actor's files frozen, an older worker would never thaw them, and unmounting a frozen file system does not free it.

**Cost.** A second `syncfs` in each pause that has changes. The first restore of an older generation reads all its inodes and directories, also of its image, before the actor runs.
With 200,000 files and a local base, opening the volume took 405 ms in place of 53. A distant store was not timed.

**What failed.** `e2fsck` moved a file's time from 2350 to 1941, taking it for a fault of old kernels. It is now told to leave that alone.

**What is left.** A kernel thread that gets no processor through two flushes, between marking an inode free and clearing its bit, could leak that inode unnoticed.

**Tests.** `TestACutHasWhatChangesBetweenItsFlushAndItsMark` and `TestADamagedBaseIsRepaired` fail without the loop and the repair. `TestASoundBaseIsNotReadWhole` keeps other restores lazy.
Both cases pass: 8 of 8 and 57 of 57 generations. So did the 8 generations of a run of the first case on the released binary, restored by this one. The read-ahead's turn and the rule of three losses have no test of their own.
