# A reboot tore a file of a bulk upload

**Found by** a tester of 13a1cdef. E2B's `files.write` of several files met a pause that keeps only the files. One stayed half new and half old, beside drafts.

**Cause.** A restart finished only single writes. The paths of a bulk upload are in its input, where the worker does not see them.
A rename to another mount had a like fault: a restart while it removed the source left half of that.

**Fix.** Both keep [a record](../records-of-intent.md). A bulk upload that can make none renames its files into place. A draft gets its owner before its rename.

**Cost.** One small write for each file.

**Tests.** `TestARestartLeavesEachFileOfABulkUploadWhole` and `TestARestartLeavesATreeOnOneSideOfItsMove` kill the program at each call that changes a file.
