# F2: a restore can need more memory than the actor had

[cut-7](bug-cut-7-restore-within-the-limit.md) has the order of forks and most freed pages.

**Orphans and daemons.** Orphans were forked from their session's leader, and a session without its leader from init. If the process that had really made them also had children, each version was loaded twice.
The search tries up to three processes as the one that forks them all. If that still wastes memory, it forks the orphans that hold a version from another of its holders.
The story `orphans_and_daemons_stay_shared` and `TestOrphansOfSeveralProcessesStayShared` failed without those; the second took 192 MiB for 160. The planner's property test draws such processes too, and passed 30,000 families.

**Freed pages.** What a cut may leave is 16 MiB near the limit. The kernel's count lags by about that much on a large host, so a pause cannot ask for less.

**What cannot be shared or dropped.**
- Pages that were moved between two forks while their old place was written: see [shared-after-forks.md](shared-after-forks.md).
- What the bounded search misses, versions beyond 64 at one address, and mappings beyond 60,000.
- Freed pages that forks share, which `MADV_PAGEOUT` passes over. Reclaiming the whole group would take them, but its cache of files too, and has no end under cgroup v1 while the actor reads.

The plan of a restore bounds the first two, and the cut counts the third. The restore raises the actor's limit by their sum (`memory/room.go`), so the actor keeps the room that it had.
The sandbox's state file keeps that through a worker's restart. The next cut records it, and how much of it may be in use, so that a later restore fits even if the actor has filled it with other pages. It never shrinks.

`TestARestoredActorHasTheRoomThatItHad` fills that room after two moves and a worker's restart. Both of its programs were killed without the fix.

**Cost.** An actor that arranges such waste can come to use twice its `--memory`, which neither its quota nor placement counts. Pages that relatives hold equal by chance count as shared, so an ordinary family may get a little too.
The state has two more fields. A worker of the release before passes over them, and takes the room away if it attaches.

**What is left.** The limit is no more than doubled, for an actor could otherwise multiply its memory. `TestKnownARestoreNeedsOverTwiceTheLimit` moves and refills a buffer between six forks, and its restore is killed.
