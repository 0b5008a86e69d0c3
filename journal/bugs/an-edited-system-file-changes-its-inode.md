# An edited system file gets another inode number at a move (open)

**Found** by a tester of 13a1cdef. A sandbox on the host's directories edited `/etc/profile`, closed it and was moved. The file had another inode number, and a watch reported a write. A file that is open keeps its number.

**Cause,** as the tester read it. In the overlay of `mountOuter`, a file that has been copied up shows its lower inode number until the overlay is mounted again, and then its upper one. A watch's `identity` includes that number.

**No fix was tried.**

**Test.** `test/known/hosts/edited-system-file-changes-its-inode.sh`.
