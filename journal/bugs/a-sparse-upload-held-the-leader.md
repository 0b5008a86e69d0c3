# A sparse upload held a core of the leader for ever

**Found by.** A tester of 13a1cdef. The fixer found the rest, by reading.

**How it showed.** A 10 KB archive with a hole of 8 TiB was hashed to its end, after its caller had left. Four such held all of a tenant's places for uploads.

**Cause.** Only the archive's own bytes were counted, and only their reads saw the context. Likewise a hard or symbolic link repeated its file's attributes without counting them, and the matching of patterns could not be ended. A sparse file in GNU's own format was silently left out.

**Fix.** The files' sizes count, holes included, and hashing ends with the call. Links count with their attributes, paths are bounded as by the kernel, and a build has five minutes for matching. GNU's sparse files are copied.

**Cost.** None in use.

**Test.** `TestASparseFileCountsWithItsHoles`, `TestLinksCannotMultiplyAFilesAttributes`, `TestTheChoiceOfFilesEndsAtTheBuildsLimit`.
