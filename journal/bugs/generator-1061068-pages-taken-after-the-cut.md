# The generator counted an actor's pages too late

**How it showed.** Once, on seed 1061068 under pressure: "the actor had 30465 KiB, and now needs 30752", where 256 KiB more are allowed.

**Cause.** The test. It puts the actor at its limit, cuts, and only then counts its pages. At the limit the kernel takes pages under `MADV_FREE` whenever it is short, also after the cut has saved them.
Those were in the generation and not in the count, so the restore seemed to add them.

That run kept no such figures and did not fail again, so this is inferred from the following:

- In 120 restores of that seed the pages were also counted before the limit was set. No restore had more than that count. In eight the usual count was lower, by up to 96 KiB, and `LazyFree` had fallen with it each time.
- The actor sometimes held over 1 MiB of freed pages at the cut, which is enough.
- In 210 restores of `churn` alone, six had pages that were saved and then taken. One seemed to grow by 26 KiB, and had lost 92 that way. With those counted, none grew.

The programs run freely between cuts, so a seed does not settle what they hold. The usual seeds could have failed in the same way.

**Fix.** The test notes each private page's frame before the cut, after it and after the restore. It counts a page that was there before, is gone after, and has come back, once for each frame.
The allowance, the limit of the restore and the workload are as they were.

**What was not done.** Counting before the cut would credit the restore with freed pages that were never saved. Reclaiming them first would take them out of the cut under pressure.

**Test.** `TestFreedPagesThatAreTakenAfterTheCutCountOnce` has the kernel take 4 MiB that two forks share, just after the cut. With the old count it fails: "had 172 KiB, and now has 4252". It also fails if they count twice.

Someone who did not write it found it as strict about pages that lose their sharing, and the new test passed 20 times. It is wider in one way: a freed page that was dropped before its saving, and that a restore brought back for no reason, would be credited.
The credit never exceeds what the actor held just before the cut.
