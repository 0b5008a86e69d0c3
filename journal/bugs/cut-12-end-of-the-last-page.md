# cut-12: the end of a shared object's last page was lost

**Cause.** Objects that are not mapped in the worker are read with `pread`, which stops at the size.

**Fix.** The rest of that page is read through a mapping. It costs one `mmap` in a cut for each such object.

**Not fixed.** `/dev/shm` is on the volume, whose flush clears what lies beyond a file's end, as ext4 does anywhere.

**Test.** The story `end_of_the_last_page` failed without the fix. `shared-memory-last-page.sh` passes.

**Attempt to break it.** A second look had eight processes of `family.c` keep writing past the end of a memfd, which was right in 240 restores. `TestKnownDevShmLosesBytesPastTheEnd` shows the rest.
Reading those bytes in the pause would not mend it, since any earlier writeback clears them too.

**Why the rest stays.** ext4 clears those bytes in the mapped page itself at each writeback, which the kernel starts on its own while the program runs. Nothing that a cut does can come before that.
Only tmpfs keeps them. There `/dev/shm` would count against `--memory` in place of `--disk`, so that programs which follow the last release's manual could be killed, and its files would lose their inode numbers.

A small program confirmed the first step on plain ext4, without Stet: one `sync_file_range` turned such a byte to zero in the running program's own mapping. A cut flushes ahead while the actor runs, so no reading of those bytes can be sure to come between a write and that.

**Defined.** POSIX promises nothing for those bytes, and no cut can come before the kernel's own writeback. The manual says so, and the known test is now `TestDevShmKeepsOnlyTheBytesWithinAFile`.
