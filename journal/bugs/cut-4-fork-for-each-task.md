# cut-4: a large program that forks for each task was never saved

**How it showed.** With 500 MiB and two short-lived children at a time, every checkpoint and move failed with "written too recently to be copied ahead".

**Cause.** All the pages of a new child counted as written, and some child was always newer than the last round. Beneath that, only a move's last cut could take a long pause, and a move never got that far.

**Fix.** A pause compares page frames (`memory/loans.go`). A dirty page in the same frame as a relative's at that address is not copied: the change says that it is borrowed, and the index names the relative's frame for it.
The index could always say that, so the format is the same. The rounds make the same comparison as a guess, and leave such pages to the pause.
- A loan holds only for the cut that made it. If that is not committed, the next one takes the pages back as owed, because the lender may have changed.
- The kernel can move a page during a pause and use its frame again, so each borrower's frames are read twice.
- Compaction assumed that a page in its victims was still the one that it had copied. A loan breaks that, and gave a corrupt generation in the test until it compared the extents.

**The last resort.** A requested checkpoint, each round of a move or a suspension, and a routine cut after 20 s of failures double their limit until the pause fits, once the throttle has failed. The flush gets up to 10 s. A `pause` event says so.
By hand, 500 MiB that cannot be tracked were saved about every 23 s, with pauses of 165 to 280 ms. The limit on stopping threads is not raised.
Such a pause stays a known issue. Keeping to the short limit is what left these actors unsaved, and the throttle has by then been tried on each.

**Cost.** A pause in which a process with relatives has 256 KiB to copy reads their page maps there. Compaction copies a borrowed page once for each space. A page that a fork has moved is not borrowed.
On a busy machine of 32 cores, the case's program paused for about 20 ms, and for 15 to 75 ms with 2,000 MiB. A pool of 200 forks of 500 MiB paused for at most 77 ms, and was restored in 8 s.

**Tests.** `TestAForkForEachTaskCopiesOnlyWhatItWrites`, `TestAPoolOfForksIsStagedOnce`, `TestLoansBesidePatchesAndCompaction`, `TestACutThatInsistsTakesALongPause`, and `TestAnActorThatNoShortPauseHoldsIsSavedAndMoved` end to end.
The first two failed with loans turned off. `fork-for-each-task.sh` passes. The `fsck` of 3e6ac60 reads a generation with borrowed pages as whole.

**Attempt to break it.** A second look wrote `family.c` for the generator: up to eight children, orphans and daemons that fork, end, move, free and edit their shared pages. It ran through 240 restores, 96 of them on demand,
with half of the cuts uncommitted and some stages shed. Four copies also ran on a cluster for about 450 generations each, twice, through moves, suspensions, hosts' deaths and workers' restarts. No byte was wrong. Reuse of the host's pids was only read, not forced.

The older generator did find a wrong byte, once in about 1,500 restores at the memory limit (seed 91012): in a child, at a page that its parent had since given to `MADV_FREE`.
Reclaim takes such a page from the parent or its twin, and leaves it to the child. If that came between the loan and the copy, the child borrowed zeros.
Pages are now looked at again after the copy. If a lent one has gone, the cut is tried again, and one that only a twin has lost stays owed, so that no later cut lends it.
`TestAForkKeepsThePagesThatItsParentHasFreed` has the kernel reclaim at that moment, and failed without this, in the pause and with a twin. The seed itself did not fail again in 16 short runs before the change.

A third look read the check of lent pages for each way of copying, and found no fault. `TestARandomFamilyKeepsItsMemory` matched its model in 2,000 restores on 100 fresh seeds, with reclaim during a third of the cuts.
