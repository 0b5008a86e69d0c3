# streams-12: `cp` destroyed what was at its destination

**How it showed.** Copying out replaced a device, a pipe or a link with a file. Copying in deleted a file or link that had a directory's name, and gave `/tmp` the source's mode.
A copy that broke off had deleted the old file, in either direction.

**Cause.** Both `Unpack` and the actor's `tar` removed what was in the way and wrote in place.

**Fix.** Out: each file is written beside its place, and all are renamed once tar has exited with 0, since tar fills up a file that it cannot read. In: a script reports what is in each
entry's place, existing directories are left out of the stream, and the rest is unpacked into stages inside them. The stream's last entry is the script that renames,
so only a whole stream commits, in the same command as its `tar`. Both directions refuse a change of kind.

**Cost.** Room for the old and the new files together. Copying in takes one more command, and needs `sh`, `mv` and `rm` in the actor, so the test image got `mv`.

**Test.** `TestCopyingInHarmsNothing` in `internal/cli` fails on 3e6ac60, and `TestACopyThatFailsOrIsRefusedChangesNothing` covers the other direction.
The cases `cp-replaces-device`, `cp-in-deletes-what-is-in-the-way` and `cp-destroys-old-copy` pass.

**Attempt to break it.** A second look copied odd names, hard links and 5,000 files in and out, twice each, with GNU's and BusyBox's tools, and with GNU's across mount points, through a move and a failover, and out without the right to override modes. All were exact.
It found that a growing log could no longer be copied out at all, since `tar` exits with 1; 3e6ac60 failed too, but left the copy. That is now kept if it replaces nothing (`TestACopyOfAFileThatGrowsIsKeptUnlessItWouldReplaceOne`).
SIGHUP left the unfinished files of a copy out behind, and now removes them, which was checked only by hand. After an interrupted copy in, the stages went after 60 s, with the command's hang-up.
`TestACopyThatFailsOrIsRefusedChangesNothing` fails in all eight rows on the old `Unpack`. The test image's `mv` weakens no assertion.

A third look copied a log that really grew, to a new place and over the copy, and 60 MB beside a suspension, twice. It found nothing.
