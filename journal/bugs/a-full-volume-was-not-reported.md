# A full `--disk` was not reported

**How it showed.** The manual says that after `ENOSPC`, `last_error` tells a full volume from a full worker. At `--disk` it stayed empty, and neither `stet ls` nor `stet events` mentioned the disk.

**Cause.** The worker reported only room that it had withheld itself.

**Fix.** `volume.Usage` says when no inode is left, or under 256 KiB beyond ext4's own reserves. Free blocks alone would not do, as those reserves keep them above zero.
The [ledger](../worker-disk.md#one-account) then sets `last_error` and records one event, and clears the error once there is room.

**Left.** The ledger looks at least every 2 s. A program that removes its file at once after `ENOSPC`, or whose one `fallocate` is refused, is not reported.

**Test.** `TestAFullVolumeIsReportedUntilItHasRoom`.
