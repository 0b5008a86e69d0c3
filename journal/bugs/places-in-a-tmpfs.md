# A place from `telldir` in a tmpfs led elsewhere

**Found by** a model as tester. After a restore, `seekdir` in a sandbox's tmpfs led to another name.

**Cause.** Each directory of a tmpfs counts up the places of its names. A restore kept the names' order, and gave them whatever places came next.

**Fix.** A cut reads each entry's place, in the same reading as its name. A restore uses up the gaps, as it does for inode numbers.
The order of numbers, that of places and that of the listing can all differ. A name keeps its place through `RENAME_EXCHANGE`, so links to an empty file take the places first, and the files are exchanged in.
A bound socket, and the holder of a deleted file's name, now replace their stand-ins, and so keep their places too.

**What failed.** The first form made each file in its own directory once its place was due, and parked the others in places that no name had. Random histories showed that exchanges leave no such place: 8 of 12 runs differed.

**Cost.** An optional field, of one to five bytes for each name. A restore makes one more call for each place that has been used up, 262,144 at most in a tmpfs, and three more for each name in its root.
A tmpfs that had had 250,000 files and kept 50 was resumed in 5.4 to 6.7 s, against 3.3 to 4.1 s before, in three runs each on an overloaded machine.

**Test.** `TestFiles/places` compares the listings of 36 random histories, and failed before. With fresh seeds, 1,440 more were equal.
