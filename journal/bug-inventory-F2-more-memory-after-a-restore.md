# F2: a restore can need more memory than the actor had

Partly fixed. [cut-7](bug-cut-7-restore-within-the-limit.md) has the order of forks and most freed pages.

**Orphans and daemons.** Orphans were forked from their session's leader, and a session without its leader from init. If the process that had really made them also had children, each version was loaded twice.
The search now also tries up to three processes as the one that forks them all. The story `orphans_and_daemons_stay_shared` failed without that. The planner's property test draws such a process too, and passed 50,000 families.

**Freed pages.** What a cut may leave is now 16 MiB near the limit, in place of a sixteenth of the memory. The kernel's count lags by about that much on a large host, so a pause cannot ask for less.

**What is left.**
- Pages that were moved between two forks while their old place was written: see [shared-after-forks.md](shared-after-forks.md).
- Orphans of several different processes that each rewrote their memory between forks. The search is also bounded, and can miss an order.
- Freed pages that forks share, which `MADV_PAGEOUT` passes over.

Raising the limit by what a restore wastes was considered and not built: an actor could multiply its memory with it, and a worker's restart would take the room away.

**Attempt to break it.** A second look wrote `TestKnownARestoreNeedsMoreMemory` for what is left. Freed pages that forks share took 32 MiB where the actor had needed none, and the orphans of two rewriting processes 192 MiB for 160.
A simple program that moves pages between two forks did not grow by more than the count's error.
