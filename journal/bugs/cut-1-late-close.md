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
With 200,000 files and a local base, opening the volume took 405 ms in place of 53.

**What failed.** `e2fsck` moved a file's time from 2350 to 1941, taking it for a fault of old kernels. It is now told to leave that alone.

**What is left.** A kernel thread that gets no processor through two flushes, between marking an inode free and clearing its bit, could leak that inode unnoticed.
That loses nothing: with such a bit set by hand, a restored volume makes and removes files and is cut without an error (`TestAFreedInodeWhoseBitIsStillSetHarmsNothing`). It has one inode fewer.

**Tests.** `TestACutHasWhatChangesBetweenItsFlushAndItsMark` and `TestADamagedBaseIsRepaired` fail without the loop and the repair. `TestASoundBaseIsNotReadWhole` keeps other restores lazy.
Both cases pass: 8 of 8 and 57 of 57 generations. So did the 8 generations of a run of the first case on the released binary, restored by this one.

**Attempt to break it.** A second look found that the repair changed sound file systems. `e2fsck` indexes every large directory that has no index, as those of an image, whatever `fixes_only` says.
That moved the entries under a program that had half read one. The feature `dir_index` is now off for the length of a repair (`TestARepairKeepsThePlacesInDirectories`, which fails without that).
With odd names, sizes, flags, extents, attributes and times, a repair changes no block but the superblock and the descriptors (`TestARepairChangesNothingThatIsSound`). A full volume is repaired too.

A repair's fetches did not count as progress, so by the code one that took over about a minute was given up and begun again for ever. They now count. The test checks only that the volume reports them.
With 80,000 files in 20,000 directories, and a mock store that takes 30 ms and then 100 MB/s for each request, opening took 3.0 s in place of 0.3, and 3.8 s on an image.
Its misses start the load of the whole volume, there 1 GiB, also when it is only opened to read a stopped actor's files. On a narrow link that can take longer than promise 5 allows; it was not timed there.

Holding that load back was tried, and gained nothing. With 12,000 files in 3,000 directories and a mock link of 4 MB/s, opening took 4.6 s with it and 4.5 s without, and fetched 15 of 296 MiB both times.
The time is that of the inodes and directories themselves. They must be read before the mount, since damage shows only in all of them together, and a mounted volume cannot be repaired. `TestKnownThePreviousReleasesInodesAreAllReadBeforeTheMount` shows it.

Of five actors that held deleted files, sockets, directories and programs, only one was repaired at its moves: its working directory was a removed one in `/usr`.
The read-ahead's turn and the rule of three losses now have tests. Both cases pass again.

**A fault of the test.** `TestACutHasWhatChangesBetweenItsFlushAndItsMark` failed once in CI: the cut was of one instant, but had the deleted file still allocated. The test's `close` is not the last if
a parallel test's child has yet to execute. Holding a copy of the descriptor gives the same report. The test now waits until the file is freed, and still fails without the second flush.
A second look found the test as strict as before: without the second flush it failed 10 times of 10, and with it passed 20 of 20.
