# F2: a restore can need more memory than the actor had

[cut-7](cut-7-restore-within-the-limit.md) has the order of forks and most freed pages.

**Orphans and daemons.** Orphans were forked from their session's leader, and a session without its leader from init. If the process that had really made them also had children, each version was loaded twice.
The search tries up to three processes as the one that forks them all. If that still wastes memory, it forks the orphans that hold a version from another of its holders.
The story `orphans_and_daemons_stay_shared` and `TestOrphansOfSeveralProcessesStayShared` failed without those; the second took 192 MiB for 160. The planner's property test draws such processes too, and passed 30,000 families.

**Freed pages.** What a cut may leave is 16 MiB near the limit. The kernel's count lags by about that much on a large host, so a pause cannot ask for less.

**What cannot be shared or dropped.**
- Pages in a mapping that was joined from several of one origin: see the last section.
- What the bounded search misses, and mappings beyond 60,000.
- Freed pages that forks share, which `MADV_PAGEOUT` passes over. Reclaiming the whole group would take them, but its cache of files too, and has no end under cgroup v1 while the actor reads.

The plan of a restore bounds the first two, and the cut counts the third. The restore raises the actor's limit by their sum (`memory/room.go`), so the actor keeps the room that it had.
The sandbox's state file keeps that through a worker's restart. The next cut records it, and how much of it may be in use, so that a later restore fits even if the actor has filled it with other pages.

`TestARestoredActorHasTheRoomThatItHad` fills that room after two moves and a worker's restart. Both of its programs were killed without the fix.

**Cost.** An actor that arranges such waste can come to use twice its `--memory`, which neither its quota nor placement counts. An ordinary family may get 16 MiB, by which the kernel's count can be out.
The state has three more fields. A worker of the release before takes the room away if it attaches.

**The cap.** The limit is no more than doubled, for an actor could otherwise multiply its memory.

**Attempt to break it.** Someone who did not write it found four faults. Each test failed before its fix.

| How it showed | Fix | Test |
|---|---|---|
| Families that needed no more memory got more. A buffer that was moved and replaced before four forks, as `realloc` and `malloc` do, got 160 MiB for 64. Forks with pages that were equal by chance got 45 | The waste counts only as far as the pages that the restore loads exceed those that the actor had | `TestARestoreThatTakesNoMoreMemoryAddsLittleToTheLimit` |
| A program that moved and refilled a buffer between six forks was killed in each restore. Each fork had its buffers in other layers, so each got its own copies | Mappings that relatives have in the same place go in one layer, which leaves one more copy of each version | Replaced: see the last section |
| The addition outlasted its pages, also in forks and copies of a template | A restore keeps no more of it than the actor has private pages | `TestARaisedLimitEndsWithThePagesThatItWasFor` |
| An actor that used the addition could be placed on a worker of the release before, which gives it the plain limit | It then needs `stet_format_4` | `TestOnlyAnActorThatUsesARaisedLimitNeedsThisRelease` |

By the code, the rest held. `stet update` and forks cannot change `--memory`. Placement goes by the memory in use, so it sees the addition once that is filled, but not before the restore that makes it. The cap is on the sum, so no number of restores passes it.

An actor can still drop the wasted pages and spend the addition on others: `TestKnownAnActorCanSpendWhatARestoreAddsToItsLimit`. [Taking it back failed](#taking-the-addition-back).

**One restore in 3,000 of the generator's** had 287 KiB more than the actor, where it allows 256 (seed 1061068). That seed did the like before the change to layers too, with 358 KiB, and with no waste in the plan.
The likely cause, not shown, is freed pages that the cut saved and the kernel took before the test weighed the actor, which is at its limit. On the suite's own three seeds, the most in 99 restores was 32 KiB.

**Second attempt.** Written pages of zeros might have hidden growth, had a restore left them out. Five of the wasteful programs were moved twice beside 100 MiB of them.
Each limit rose by what the restore added or had to keep, and by at most 16 MiB more. The second move added nothing.

## Matching mappings by content

**How it showed.** The known test, by the first fix's author: a program refilled a buffer, and moved all its earlier versions anew, between six forks. Each restore was killed.
Reading the code showed a plainer way to the same end: hundreds of versions of one buffer, each in a few long-lived children.

**Fix.**

- Where a process has an origin twice, the restore hashes the mappings concerned, and gathers those with the most pages in common in one layer (`bonds.go`, `layers.go`). Their addresses no longer count.
- A mapping that was joined from pages of several versions fits no one layer. If the copies would pass the cap, it is restored in parts (`seams.go`). That costs a `mremap` over it, where the restore might have been killed.
- Any number of versions at one address is routed, in place of 64.

**Cost.** Those mappings are read once more, and a plan with parts is made twice. Nothing is stored, so older generations gain too.

**Tests.** The four programs of `TestBuffersThatMovedBetweenManyForksStayShared` check their bytes and get under 8 MiB more. Before, each got 16 MiB or more. A bound of zero failed once in 16 runs, with 256 KiB among 144 children, probably for pages that were equal by chance. The old known test's program is one of them.
`TestARestoredActorHasTheRoomThatItHad` now uses a program that still needs an addition.
Sixteen random families that move, exchange, discard and write parts of six buffers kept their bytes through two restores, with and without parts. Parts took the addition from between 5 and 19 MiB to zero in thirteen, and to 8 at most in the rest.

**Left.** A process may have 65,530 mappings, so parts end at 30,000 (`TestKnownARestoreNeedsOverTwiceTheLimit`, whose program has that many beforehand). The kernel joins only parts that one process has made,
so a whole mapping would take repeating the program's moves in the parent before each fork. That was not built. Nor does anything bound what the search for an order misses.

**Spending the addition.** Moved buffers and many versions no longer bring one, and the copies between layers are now counted exactly. It stays for freed pages and joined mappings, and cannot be tied to its pages.
A cgroup of their own for the extra copies would take the addition back when they are dropped. But each is an ordinary page of the process, which can overwrite it in place with no new charge, so the actor would still hold that much more of its own data.
Only a page that stays shared has its write charged, and a restore that could share it would need no addition. This was reasoned, and not built.

**Attempt to break it,** by an independent tester. Random families that move, exchange, discard and write parts of six buffers kept their bytes through three moves each on a cluster. Five under a tight limit lost processes, and outgrow it without a restore too.
They also showed that [one `mremap` cannot move several mappings](mremap-of-several-mappings.md), and two faults:

| How it showed | Cause | Fix |
|---|---|---|
| 38 processes with 600 mappings each, all of one origin, took 40 s to restore | Each bond looked at every member of its clans for rivals | Only the smaller of two clans is looked at, and a rivalry is remembered (`TestJoiningLargeClansTakesNoTimeForEachMember`, which failed before). It takes 14 s, much of it to read the mappings one by one |
| `TestBuffersThatMovedBetweenManyForksStayShared` passed on a build that shares only 64 versions | It read only the plan's own estimate | It also weighs the processes. That build goes from 85 MiB to 98, and the real one to 81 |

The `versions` case once failed with an addition of 256 KiB. A build that printed the waste showed one page of the stack, of which the children hold 5 to 16 versions in no order, with 24 to 200 KiB of copies in six runs. Its 160 children can waste only 640 KiB on each such page, so the bound of 8 MiB is not left to chance.
`TestARestoredActorHasTheRoomThatItHad` fails with its new program if nothing is added, and the planted bug `forks-share-nothing` is still caught.

**Attempt to break it,** by an independent tester of the faster search for rivals: it held. The old and the new `join` made the same clans from 30,000 random sets of parcels. They can differ if a parcel without pages is joined, which the last join leaves out.
Six random families (seeds from 1073000) kept their memory through 120 restores. The time of a large family's restore was not measured again.

**The `versions` case had become weaker,** as someone who did not write it found. With 128 KiB buffers and no addition allowed, it caught two versions of 72 that were not shared. With 1 MiB and 8 MiB, it passes on a build that shares only 72 of 80.
`TestEachVersionOfABufferIsRestoredOnce` counts the page frames behind the buffers alone, and wants exactly 80 MiB. No page of a stack is among them. It fails on that build, and on one that shares 79.

## Taking the addition back

Someone who did not write the fixes built this, and did not keep it. In each pause the addition was lowered to the private memory that the actor then had, as a restore does. Each actor had a limit of 136 MiB, and a restore had added 63.

| The actor | Result |
|---|---|
| Drops the wasted pages, is cut, and fills 150 MiB | It is killed, as it should be |
| The same, with no cut in between, as in the known test | It fills them, and no later cut can take them back |
| Overwrites the wasted pages in place, is cut twice, and fills 110 MiB more | It holds 174 MiB of its own data. Without the restore it is killed |

The last never lowers its use, so no rule about when to lower the limit can help. The kernel charges nothing for a write to a page that a process has, and the program may make that write.
The only cure is a restore that needs no addition. For freed pages, a cut would have to tell which of a fork's shared pages are freed. For joined mappings, a restore would have to repeat the program's moves. Neither was built.
Granting no addition kills innocent actors in each restore, which is the bug that this entry began with. And the attempt has a risk of its own: a limit below the use is refused by cgroup v1 and kills under v2, and the kernel's count lags.

**Attempt to break it,** by an independent tester of `TestEachVersionOfABufferIsRestoredOnce`: it replaces no check, and passed 24 times on a busy host.

## Charging the addition

The addition stays, for this reason. A page that a restore could not share is the process's own, and the kernel charges nothing for a write to it. So an actor that is restored whole can hold that much more data, whatever its limit is afterwards.
To deny it, the restore must fail or kill, which breaks the promise that what is saved can be restored. What can be fixed is that nobody knew.

The worker now reports the addition, `inspect` shows it, and the tenant's quota counts it. The leader keeps it in the actor's record, so it still counts at rest and under the next leader; that is one write when it changes. If the index is lost, it counts again once the actor runs.
Placement goes by the footprint at the cut, so it sees the addition only after the restore that makes it.

To refuse a resumption or a move beyond the quota would stop an innocent tenant that is exactly at it. To reserve twice `--memory` would halve every quota. So a tenant that has filled its quota first can still come to twice that; it is then shown beyond it, and gets no further actor.

`TestWhatARestoreAddsToALimitIsShownAndCharged` runs on a cluster. `TestAnActorThatSpendsWhatARestoreAddsIsStillLimited` replaces the known test.

**Check of that proof,** by a model that had not written it: it does not hold, so the known issue and its test are back. Nothing below was built.
The kernel charges nothing for a write to an unshared page, but Stet sees that write, as it tracks all writes for the next cut. A restore could record the pages that it failed to share, and each cut lower the addition by those that were since written or dropped.
That is the charge which copy-on-write would have made, one interval late. The attempt above went by the actor's total use, which cannot show it.

What the proof does show is that no limit can be exact between two cuts. The fix also needs the set of pages to survive forks, `mremap` and a worker's restart; a scan for actors with `--interval 0`; and a kill by Stet itself, since cgroup v1 refuses a limit below the use.
A mistake in any of these kills an innocent actor, so it was not worth a hurried attempt.

**A third look,** by another model, by reading only. That fix was again not built, as it would kill innocent actors by design and not only by mistake.

- Stet knows which pages *may* have been written. Hot regions are no longer protected and count as written whole, and so does a range whose tracking was lost. That errs on the safe side for a cut, and on the fatal side for a limit.
- Freed pages are still shared after the restore. A write by one fork makes a copy, which the kernel charges, and the original stays. Without the restore the kernel would have taken that original, so the addition is needed most after just such a write. It is due until the last holder has written or dropped the page.
- The known test drops the pages and fills the room with no cut in between, so it would still fail.

What is left to try removes the need for an addition, and so can kill nobody. The engine now reads page tables (`kernel/accessed.go`), where a clean entry for a page that would not go to swap marks a freed one even in a fork. A cut could leave those out.
That alone does not close the hole, since joined mappings beside 30,000 others bring an addition too. A mistake there loses data, so it needs more than the time that was left.

**A fourth look,** by another model. Nothing was built, for these reasons.

| Way | Finding, by reading |
|---|---|
| Leave freed pages out of the cut | The kernel's rule is for each entry: clean, and the page neither dirty nor backed by swap. So each process can be judged alone. But the entries must be read in the pause, at about 250 ms a GiB by the engine's own estimate, or ahead and checked again. It would pass the known test and stop no attacker, who joins mappings instead |
| Make `MADV_FREE` unavailable | Allocators fall back, and the same objection holds |
| Cap the addition at a sixteenth, and restore in parts beyond that | It bounds the hole. But nothing bounds what the search for an order misses, and such an innocent actor would be killed or go unsaved |
| **Keep the extra copies shared with a stopped holder process** | Then the kernel charges each write as it did before, and a dropped page frees nothing, so the addition cannot be spent between cuts. The actor pays for one copy until no process has any, which the holder's pagemap shows exactly. That answers the third look's objections |

The last is the next to try, together with the first. The holder must outlive a worker, be hidden from cuts, and be emptied before the kernel kills for memory, since the last writer of a page is charged for one more than it was.

## Discarding and trimming

Commit b9cca6c9 made two changes to narrow the hole, in the belief that neither could kill an actor that would have lived without the restore. [Both were reverted](#why-both-were-reverted). This section describes them as they were built.

### Freed pages bring no addition

They were the only way to a large one that ordinary programs take. Now each fork is made to discard them with `MADV_DONTNEED`, 64 MiB in each brief stop, and the kernel drops the last holder's as before (`memory/freed_forks.go`). The pause does the same for what has been freed and forked since, or is given up.
A page is discarded by the kernel's own rule: its flags say anonymous and neither dirty nor backed by swap, and the process's entry is clean. The entry is read before and after the flags, while no thread can run. Only shared pages are touched, which nothing can have pinned.

A protected entry keeps its dirtiness in bit 58, and not in the processor's bit 6. A build that looked only at bit 6 lost written pages in four of the five stories of `TestForksKeepTheFreedPagesThatTheyHaveWrittenAgain`.
A build that discards at every cut, however few the pages, passed eight seeds of the generator's random calls and families (from 2000000), with 1,096 batches of discards.

Python with 256 MiB freed, on four cores of a machine with a load of about 200, in two runs of twelve cuts:

| | Before | After |
|---|---|---|
| 16 idle forks: first cut | 4.0 and 4.3 s | 1.9 and 2.4 s |
| its longest pause | 71 and 83 ms | 20 and **115** ms |
| Freeing it all anew for each fork: median pause | 11 and 14 ms | 24 and 32 ms |
| Added by a move, in either | 248 to 256 MiB | 0 |

A first version discarded only after the rounds, with one goroutine, and that first cut took 13 s.
One move of the second program took 181 s. Its cut and its restore each had 60 s at most, and 66 further moves took under 2 s each. The cause was not found.
In fourteen more runs the first cut took 3.0 s at most, and the longest pauses were 112 and 103 ms.

### An addition for copies ends with them

The third look objected that Stet knows only which pages *may* have been written. But it need not track them. If k processes still have a page that they once shared, they have k equal frames. So the private frames less their different contents are never fewer than the waste that is left, whatever has forked or moved, and a restarted worker can count them anew.

An actor with an addition of over 16 MiB has its use read once a second (`addition.go`). While that is beyond its plain limit, its pages are hashed as it runs, for a twentieth of the time at most. If the copies do not explain the use, it is stopped for an exact count, which took 100 to 126 ms for 100 MiB, and the addition falls to that.
Cgroup v2 then kills by itself; that was not run. Version 1 refuses the limit, so the worker kills by `oom_score`, and reports it as a kill for memory. `TestAnAdditionThatIsSpentOnOtherPagesIsTakenBack` has both of the actors that [the first attempt](#taking-the-addition-back) let through, and `TestAnActorKeepsTheAdditionWhileItHasTheCopies` an innocent one.
On a local cluster an innocent family kept 172 MiB under a limit of 136 through two moves. Once it had ended its forks and held 160 MiB of other data, that process was killed within 12 s, and `events` named it.

A generation of version 4, or from a host without BTF, may have its addition for freed pages, which are no copies. So only one that says `ForCopies` is trimmed.

### What is left

| | Why |
|---|---|
| The copies themselves take a tenant beyond its quota | Whoever arranges them cannot be told from an innocent family. To refuse them leaves that one unsaved, or unrestorable |
| The addition can be spent until the next look. The known test now does that, with joined mappings | Only the holder process would have the kernel charge it at once. It was not built |
| An actor that no stop can hold, as in a refused state under a debugger, is not trimmed | A count while it runs can miss copies that move, and would then kill an innocent one |

## Why both were reverted

An independent tester found that b9cca6c9 killed innocent actors and could lose data. The code, the known issue and the tests that it changed are again as they were before it.

**Pages freed after a fork got no addition.** A page counted as freed only if every holder's entry was clean. When a parent frees pages after a fork, the child's entries are dirty, so the pages were neither discarded nor made up for.
The kernel can take them once that child has ended, but their restored copies are ordinary pages.

| Program | With b9cca6c9 | Reverted |
|---|---|---|
| `TestPagesFreedAfterAForkStillMakeRoom`, without a move | Lives in 6 of 6 | Lives in 24 of 24 |
| The same, with two moves | **Killed in 6 of 6** | Lives in 24 of 24 |
| Redis on a local cluster, without a restore | The command lives in 1 of 1 | Lives in 2 of 2 |
| The same, with two moves, a host's death, or a move and a worker's restart | **Killed in 3 of 3** | Lives in 6 of 6 |

Redis had 200 MiB, and jemalloc was set to keep its freed pages (`muzzy_decay_ms:-1`). It deleted 100 MB of keys during a `BGSAVE`. After the restore the saving child was ended, and a command filled 110 MiB. No key changed in any run.

**The discards outlived their tracer.** Injected calls run to their end if the ptrace server is killed, and the kernel lets the other threads go at once. What those then wrote to a freed page was discarded.
A program with four threads freed 56 MiB and forked. When its first page read as zero, it wrote 224 of the others, and checked them 0.3 s later. The server was killed as soon as that first page had left the pagemap.
**In 19 of 20 runs, 47 to 207 of the writes were lost,** and the checkpoint reported no error. Without the kill, none was lost in 20. That experiment is not in the suite, which now has no discard for it to interrupt.
By the code, a worker's death alone was safe, as the server then holds all threads until the calls end. `MADV_PAGEOUT` has no such window, because the kernel judges a page as it unmaps it.

**Options.**

| Option | Finding |
|---|---|
| Discard only in processes with one thread | It would close that window, except for writes by another process. Not built |
| Discard each clean entry, whatever the other holders have | It would cure the test's `once`. In `again` the pages were freed and rewritten before the fork, so freeing them anew changes none of the kernel's counts. To be sure of seeing that, every pause would have to read the page tables, at about 250 ms a GiB |
| Give an addition for the pages that are kept | It is safe. But those are no copies, so it cannot be trimmed, and any actor gets it with one more `memset` |
| Keep only the trim | No innocent kill was found, and its argument about equal pages holds by reading. But without the discards, one `madvise` and a fork exempt any actor. It would still stop an actor and its checkpoints for about a second a GiB, and its kill under cgroup v2 has never been run |
| **Revert both** | The known issue is as wide as it was, and nothing is lost or killed |

**Wrong guesses.** `stet update` might have lowered a limit into the addition just before a trim, but it refused that. Older kernels show no flags for the tails of a huge page, but the rewrite that cured this is remembered to be in Linux 6.10, before the oldest that a worker accepts.
Bit 58 is the kernel's saved dirty bit, as the author had found.

**Tests.** `TestForksKeepTheFreedPagesThatTheyHaveWrittenAgain` stays, without its two checks that pages were discarded. Its `lent` story also relied on that, so a freed page may now hold its last byte or zero, as `MADV_FREE` promises.

A second reader agrees. The two checks were of the reverted feature alone. A page that was written after it was last freed must still hold its byte, and `lent` now allows only what the kernel does without a checkpoint.
