# E2B's writes mix two versions of a file

**Found** by a model as tester, in [the fix that wrote files in place](e2b-commands.md). A tenth of the downloads beside a write had parts of both versions. A restart in the middle of a write left such a mixture for good.

**Cause.** Every write was copied over the old bytes.

**Fix.** A file is replaced by a rename again, unless it has another link or is open, which a write lease tells. A download and a write in place each claim the inode first: the download waits for the write, and the write renames if it meets a download.
The first form still mixed large files: root writes those, and may lease only its own. It now takes the owner's id for that call.
A shared `flock` for downloads was rejected, as it would fail the program's own. Swapping the two files for the time of the copy would lose what a program appends meanwhile.

**Left.** A file that is open or linked can still be left mixed, as at E2B, if all processes end during the copy. A watch on the file itself, and not on its directory, ends with the rename, as it did in eef90c09.

**Tests.** `TestOnlyASharedFileIsWrittenInPlace`, `TestAWriteInPlaceLeavesADownloadWhole` and `TestADownloadWaitsForAWriteInPlace`.
