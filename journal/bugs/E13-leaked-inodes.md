# A deleted inode that no restore revived stayed allocated

**Cause.** Without a journal ext4 keeps no list of deleted files that are still open. A restore linked those that the engine had listed, and the others kept their blocks for ever.

**Fix.** A generation [counts them](cut-1-late-close.md), and a restore that revives fewer has `e2fsck` free the rest. The count outlasts a restart of the worker in `unlinked.json`.

**Cost.** Such a restore reads all inodes and directories.

**Test.** `TestInodesThatNobodyRevivesAreFreed`, which fails without the repair.

**Attempt to break it.** A second look moved actors that held deleted things of several kinds. One with a removed directory in `/usr` left an inode at each move, and the repair freed it.
A volume with no free block or inode is repaired too (`TestAFullVolumeIsRepaired`).
