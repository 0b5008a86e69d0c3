# The late finish of an upload overwrote a confirmed write

**Found by** a tester of 13a1cdef. A reboot on a slow link needed over 20 s to finish an upload of 40 MiB. A later write of 9 bytes was confirmed, and the file then had the 40 MiB again.

**Cause.** The start stopped waiting after 20 s, and the finish ran on. It also went by the path and the pid alone, so it could overwrite a file that had replaced the upload's, or finish an earlier writer's draft into another file.

**Fix.** The start waits. The finish follows [a record](../records-of-intent.md) that leads to the very file, and renames the draft where that is as good as copying it.

**Cost.** One more link and unlink for a write in place. A start waits for the whole copy if the file has other names or another owner.

**Tests.** `TestARestartSparesAFileThatHasReplacedTheOneOfAnUpload` and `TestARestartFinishesNoDraftOfAnEarlierWriterWithThatPid`. The tester's script, which needs a slow link, passes also with a second name for the file.
