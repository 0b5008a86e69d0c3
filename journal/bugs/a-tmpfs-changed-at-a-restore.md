# A sandbox's tmpfs changed at a restore

**Showed as** new change times after every restore, another device number after some, and pauses that grew with its files.

**Cause.** A restore made the file system again, from a list that each pause read.

**Fix.** [It is a directory of the volume](../tmpfs-on-the-volume.md).

**Tests.** `TestFilesInATmpfsKeepTheirNumbersAndTimes` and `TestACutHoldsNoNameInATmpfs` fail without it. `TestMounts` and `TestFiles` run with both kinds.

**Left.** A tmpfs with a size is still a real one, with all three faults. The known test of change times now gives one. That of the device number is unchanged, and still fails: a fork beside its parent gets another number for the whole volume.
