# A restore's repair cleared the index of a sound directory

Found by a model as tester.

**How it showed.** A program had listed half of 5,000 files when a restore ran `e2fsck`. Its listing began again, and gave 8,070 names.

**Cause.** The repair turns `dir_index` off, so that an image's plain directories get no index. Only with that feature does `e2fsck` read each directory's first block first, which names the hash function.
It found the earlier leaves wrong and cleared the index. The saved position, a hash, was then refused, and the restore ignored that.

**Fix.** That run clears no index. A second one, with the feature on, only reads, and if it finds damage a third repairs it. A directory on the volume that refuses its position now fails the restore.

**Wrong guess.** Silencing the two findings about hashes does not help: `e2fsck` asks only whether to clear the index.

**Cost,** not measured: a repair goes through the inodes twice. It fetches no more.

**Not changed.** A removed directory under `/opt`, `/etc` or `/usr` that holds an open file still costs a restore that repair.

**Tests.** `TestARepairKeepsTheIndexOfAScatteredDirectory`. `TestARepairMendsAnIndexThatIsWrong` shows that real damage is still repaired.
