# A write to another user's file in a sticky directory left a hard link

**Found by** a tester of 8923e9d7. Each write as `user` to root's writable file in `/tmp` left a hidden name for it, so its contents outlived its removal.

**Cause.** The [record](../records-of-intent.md) of a write in place is a hard link. The kernel lets the writer make that, but the sticky bit forbids its removal.

**Fix.** There the record is a symbolic link, which belongs to the writer, as it already was for a mounted file.

**Cost.** Two more `stat` calls for a write in place. A symbolic link goes by the name: if the file's owner replaces it during the write and a restart comes before that ends, the new file gets the write.

**Test.** `TestAWriteToAnothersFileInAStickyDirectoryLeavesNoRecord`.
