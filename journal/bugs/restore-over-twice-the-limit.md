# A cut was acknowledged that no restore could fit

**Problem.** A restore may take twice the actor's limit for pages that it [cannot share again](inventory-F2-more-memory-after-a-restore.md). Forks with joined buffers and 30,000 other mappings needed more, and were killed in each restore.
Nothing bounded what the search for an order of forks misses either.

**First fix: more room for parts.** The bound of 30,000 counted every mapping. But only those with pages are ever in a plot and in place at once; the others are mapped after the plots have gone. So the bound is now 30,000 with pages and 60,000 in all, and the known test's program is restored.

**Second fix: never acknowledge the rest.**

| Option | Verdict |
|---|---|
| Lift the cap | Nothing would be lost, but a thousand forks could take a thousand times their limit, and the host with them |
| Refuse by a rule on sizes and mappings | It would miss what the search misses, or refuse any pool of workers |
| Plan the restore from the stored pages | It would fetch all of them for each cut |
| **Plan it from page frames** | Built. The restore's own planner runs on a source in which each page holds only the number of its frame |

It runs after the pause, and only if the pages, counted once for each process, pass twice the limit. A plan that fits is remembered until the forks or the moved mappings change.

| Family | Unshared, MiB | The trial takes, ms |
|---|---|---|
| 41 processes that share 32 MiB | 1,316 | 32 |
| 7 with moved buffers | 864 | 190 to 220 |
| 9 with joined buffers and 30,000 mappings | 936 | 770 |
| The same with 60,000, which is refused | 1,152 | 930 |

Those are single runs on a busy machine. In a move's last cut a trial adds to the blackout, if the family has changed since the round before.

**What is left.** The restore goes by content, which can only find more in common, but its bounded search may take another path. A family that is refused stays unsaved while it lasts; the manual lists it.

**Tests.** `TestForksWithJoinedBuffersAndManyMappingsAreRestored` was the known test. `TestACutWhoseRestoreWouldNotFitIsRefused` gets an acknowledgment without the trial. `TestForksThatShareManyTimesTheLimitAreSaved` guards the ordinary pool.

**A weakened test is exact again.** `TestBuffersThatMovedBetweenManyForksStayShared` allowed 8 MiB, for pages of stacks that are equal by chance. It now also counts the frames behind the buffers of all four programs, to the page, and takes in `TestEachVersionOfABufferIsRestoredOnce`.
Choosing the buffers by their mappings' sizes was out by two pages, so it goes by their content. The count showed five copies that I had not expected: one page lies in the mapping of every version.

## A family that ends just after the pause

**Found by** a model that read this entry. `TestAFamilyThatEndsJustAfterThePauseLeavesACutThatFits` showed it: the cut was acknowledged, and its restore was killed for memory.

**Cause.** The trial reads the frames after the pause. Pages that had gone all read as zero, and so as shared.

**Fix.** Each such page now counts as unshared. If the family then does not fit, the cut is taken again, and holds the family as it has become. A plan that had to guess is not remembered.

**Cost.** A pool that shares over twice its limit, and loses much of that in the instant after a pause, is paused once more.

**Left.** If the very next trial misses pages too, it guesses as before. Otherwise a large program that forks for each task would never be saved. So a family that does not fit, and is replaced after every pause, can still pass: `TestKnownAFamilyThatKeepsEndingPassesUnweighed`.

**Never to guess** was then tried. A Python parent of 128 MiB, under a limit of 256, kept replacing the oldest of 24 children. One of three requested checkpoints failed with "a family of forks has changed while it was weighed". With the guess all three passed.
That family fits, and is far commoner than one that does not, so the change was undone.

## No guess any more

| Option | Verdict |
|---|---|
| After a miss, weigh inside the pause | Only reasoned about: it would add the 32 to 930 ms above to the pauses of an ordinary pool |
| **After a miss, read only the frames inside the pause** | Built. They are 8 bytes a page, and the plan is made from them afterwards |

Pauses go on reading them until a cut needs no weighing. So a pool that keeps changing is paused once more at first, as before, and is then weighed as each pause found it.

**Tests.** `TestAFamilyThatKeepsEndingIsWeighedAsItsPauseFoundIt` replaces the known test, and its family really begins again after each pause. `TestAPoolThatKeepsChangingIsSaved` guards the ordinary case.

## Attempt to break it

A Python parent of 128 MiB, under a limit of 256, replaced the oldest of 24 children every 30 ms. All 11 requested checkpoints passed, and so did a move and a failover.
