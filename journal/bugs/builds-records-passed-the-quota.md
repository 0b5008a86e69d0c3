# Builds' records passed the quota

**Found by.** A tester of 13a1cdef.

**How it showed.** 150 calls of `ReserveBuild` stored 150 MiB under a quota of 1 MiB. Each leader read them all into memory, every ten minutes.

**Cause.** Only files counted as stored, no call that writes a record asked for room, and listings returned all records at once.

**Fix.** Records count, and `ReserveBuild` and `StartBuild` need room for theirs. `prune` frees logs and reservations, so that a tenant is not locked out for a day. Records are visited 16 at a time. A template's tags, and the list of templates, are bounded in bytes.

**Cost.** For a tenant with a quota of stored bytes, each of those calls measures its use, and a measure makes four more listings, side by side. A tenant beyond its quota can no longer start even a build that is all cached. A removed template leaves a record of a few hundred bytes, which counts.

**Test.** `TestReservedBuildsCountInTheQuotaUntilTheyArePruned`, `TestRecordsCountAsStored`.
