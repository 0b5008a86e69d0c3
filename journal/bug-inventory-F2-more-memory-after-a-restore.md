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
The sandbox's state file keeps that through a worker's restart. The next cut records it, and how much of it may be in use, so that a later restore fits even if the actor has filled it with other pages.

`TestARestoredActorHasTheRoomThatItHad` fills that room after two moves and a worker's restart. Both of its programs were killed without the fix.

**Cost.** An actor that arranges such waste can come to use twice its `--memory`, which neither its quota nor placement counts. An ordinary family may get 16 MiB, by which the kernel's count can be out.
The state has three more fields. A worker of the release before takes the room away if it attaches.

**What is left.** The limit is no more than doubled, for an actor could otherwise multiply its memory. `TestKnownARestoreNeedsOverTwiceTheLimit` refills a buffer and moves all its earlier versions anew between six forks, and its restore is killed.
Matching mappings by content would mend that program, but not one that puts pages of several versions in one mapping: see [shared-after-forks.md](shared-after-forks.md).

**Attempt to break it.** Someone who did not write it found four faults. Each test failed before its fix.

| How it showed | Fix | Test |
|---|---|---|
| Families that needed no more memory got more. A buffer that was moved and replaced before four forks, as `realloc` and `malloc` do, got 160 MiB for 64. Forks with pages that were equal by chance got 45 | The waste counts only as far as the pages that the restore loads exceed those that the actor had | `TestARestoreThatTakesNoMoreMemoryAddsLittleToTheLimit` |
| A program that moved and refilled a buffer between six forks was killed in each restore. Each fork had its buffers in other layers, so each got its own copies | Mappings that relatives have in the same place go in one layer, which leaves one more copy of each version | `TestBuffersThatMovedBetweenManyForksAreRestored` |
| The addition outlasted its pages, also in forks and copies of a template | A restore keeps no more of it than the actor has private pages | `TestARaisedLimitEndsWithThePagesThatItWasFor` |
| An actor that used the addition could be placed on a worker of the release before, which gives it the plain limit | It then needs `stet_format_4` | `TestOnlyAnActorThatUsesARaisedLimitNeedsThisRelease` |

By the code, the rest held. `stet update` and forks cannot change `--memory`. Placement goes by the memory in use, so it sees the addition once that is filled, but not before the restore that makes it. The cap is on the sum, so no number of restores passes it.

An actor can still drop the wasted pages and spend the addition on others: `TestKnownAnActorCanSpendWhatARestoreAddsToItsLimit`. Taking it back at a cut was only reasoned about. The actor can refill it between two cuts,
and a limit below its use is refused by cgroup v1, and kills it under v2.

**One restore in 3,000 of the generator's** had 287 KiB more than the actor, where it allows 256 (seed 1061068). That seed did the like before the change to layers too, with 358 KiB, and with no waste in the plan.
The likely cause, not shown, is freed pages that the cut saved and the kernel took before the test weighed the actor, which is at its limit. On the suite's own three seeds, the most in 99 restores was 32 KiB.

**Second attempt.** Written pages of zeros might have hidden growth, had a restore left them out. Five of the wasteful programs were moved twice beside 100 MiB of them.
Each limit rose by what the restore added or had to keep, and by at most 16 MiB more. The second move added nothing.
`TestKnownARestoreNeedsOverTwiceTheLimit` has its old limit and check, and its restore is still killed. Its former program is now restored, in `TestBuffersThatMovedBetweenManyForksAreRestored`.
