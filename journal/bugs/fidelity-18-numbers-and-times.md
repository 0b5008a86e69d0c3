# Two of fidelity-18 that stay: a socket file's number, and a change time

Both attempts ran on a scratch ext4 without a journal, as a volume is, on Linux 7.3.

**The number of a socket's file** (`TestKnownNumberOfASocketFile`). `bind` always makes a new inode, so the old one must be freed and its number handed out again.
ext4's `inode_goal`, a setting for debugging, asks for a number. It gave the old one when the `bind` came in the same second as the removal, and another when it came later:
without a journal, ext4 passes over an inode that was freed in an earlier second of the last minute. No call does both steps, so a restore could keep the number only by luck, though mostly.
Freeing it before the mount does not help: an inode that counts as long free goes to the sandbox's first new file. That was not built.

**The change time of the file at a deleted file's name** (`TestKnownChangeTimeAtADeletedName`). The deleted file shows its name only if it is opened under it, so the live one must make way.
A rename, an exchange and a link each changed its time, and no call sets that. A second entry of the same name, written before the mount, would leave it alone; `debugfs` refused to make one, and `e2fsck` counts it as damage.
Making the name in a stand-in for the directory would detach the deleted file from its parent's watches and later renames, which is worse.
