# E2B's writes mix two versions of a file

**Found** by a model as tester, in [the fix that wrote files in place](e2b-commands.md). A tenth of the downloads beside a write had parts of both versions. A restart in the middle of a write left such a mixture for good.

**Cause.** Every write was copied over the old bytes.

**Fix.** The draft has a second name while it is copied, and a restart that finds that name finishes the copy. A download and a write in place each claim the inode first: the download waits for the write, and the write renames if it meets a download.
The first form renamed unless the file had another link or was open, which a write lease told. That still mixed linked files, and the tester showed that the lease failed a program's `open` with `O_NONBLOCK`.
The second finished the copy beside the new program, and cut off what that had appended, as another tester showed. The program now starts afterwards, or after 20 s (`TestARestartRemovesTheDraftsOfWhatItCutsShort`).
A shared `flock` for downloads was rejected, as it would fail the program's own. Swapping the two files for the time of the copy would lose what a program appends meanwhile.

**Left.** As at E2B, the actor's own programs can read a mixture during the copy, and one stays if they kill the writer.

**Tests.** `TestARestartFinishesAWriteInPlace`, `TestAWriteInPlaceLeavesADownloadWhole` and `TestADownloadWaitsForAWriteInPlace`.
