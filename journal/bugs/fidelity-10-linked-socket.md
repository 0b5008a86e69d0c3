# fidelity-10: ssh with ControlMaster was never saved

**Cause.** The socket's file had lost the name under which it was bound, and any link was refused.

**Fix.** The cut finds every name by inode: from the last cut, then in the same directory, and otherwise by a search of the file system after the pause, which costs that attempt. A restore links the new file at each.

**Cost.** A generation with several names needs a worker of format 4.

**Test.** `TestAFileIsItsInode/linked_socket` failed on 3e6ac60. `ssh-master-unsaved.sh` passes.

**Attempt to break it.** A second look had a random program link and unlink the names of watched, listening sockets, on the volume and in an overlay, also on a full disk. Nothing broke, and the case passes.
