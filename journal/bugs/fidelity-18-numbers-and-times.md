# Two of fidelity-18 that stay: a socket file's number, and a change time

Both attempts ran on a scratch ext4 without a journal, as a volume is, on Linux 7.3.

**The number of a socket's file** (`TestKnownNumberOfASocketFile`). `bind` always makes a new inode, so the old one must be freed and its number handed out again.
ext4's `inode_goal`, a setting for debugging, asks for a number. It gave the old one when the `bind` came in the same second as the removal, and another when it came later:
without a journal, ext4 passes over an inode that was freed in an earlier second of the last minute. No call does both steps, so a restore could keep the number only by luck, though mostly.
Freeing it before the mount does not help: an inode that counts as long free goes to the sandbox's first new file. That was not built.

**The change time of the file at a deleted file's name** (`TestKnownChangeTimeAtADeletedName`). The deleted file shows its name only if it is opened under it, so the live one must make way.
A rename, an exchange and a link each changed its time, and no call sets that. A second entry of the same name, written before the mount, would leave it alone; `debugfs` refused to make one, and `e2fsck` counts it as damage.
Making the name in a stand-in for the directory would detach the deleted file from its parent's watches and later renames, which is worse.

## The change time is defined

It is the restore's, and the manual says so. `TestAFileIsItsInode/successor_of_a_deleted_file` holds the rest: the number and the time of modification stay, and the change time does not go back.

**Why no fix is whole.** A descriptor shows a deleted name only if that name was unlinked in this mount. The unlink sets the directory's change time in the cached inode, and the deleted file pins that inode for as long as it is open. No call sets the time, and no namespace shifts the wall clock. So the directory's time moves whatever is done.

The live file's time alone could be kept by a second entry of its name, written before the mount, or by evicting its inode and writing to the mounted device. Both edit ext4 behind its back in every such restore, and neither was built. A later change time is also the safe error: `git`, `make` and backups then look at a file again, and miss no change.
