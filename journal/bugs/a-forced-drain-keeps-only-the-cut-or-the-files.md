# A forced drain keeps only the cut or the files

**Found** by a tester who read [the fix for files beside a follower's cut](a-forced-drain-dropped-files-beside-a-followers-cut.md). An actor is in a refused state, only its follower has its last cut, and it is forced off its worker. Each of two cases was shown on a cluster, and a run with neither trigger kept both the cut and the files.

- The store takes 10 Mbit/s, and the cut has over 20 MiB. The follower commits the cut, and no generation has the later files.
- The worker has restarted since that cut. The files are kept, but the actor runs from the generation before the cut. 13a1cdef does the same.

**Cause.** Files that are set aside void the cut, so its commit comes first, and both share 8 s. A worker that has restarted has the cut in its spool, but does not commit it: the list of the cut's host files was only in memory. Nor does it know that a follower has the cut, so it sets the files aside.

**Fix.** Files that are set aside no longer void a cut. Nothing needed that: the last generation is committed again with its manifest, and now with its sequence too, so the cut still follows it. The follower's commit corrects the loss, which goes on naming the files.
That alone mends the restart. For the slow store, the owner gives its upload of the cut up after 4 s if a follower has a cut, and spends the rest on the files.

| Option | Why not |
|---|---|
| A longer wait | It only moves the limit |
| The cut's host files in the spool's note, so that a new worker commits it | It mends only the restart |
| Always leave the cut to the follower | That may have an older one, or be on its way down too |

**Cost.** A cut whose upload takes 4 to 8 s is now committed by its follower. A leader or follower of 13a1cdef still takes it for void, and then only the files are kept.

**Limit.** The files of an actor that was never saved become its newest generation, so there the follower's cut still comes first.

**Tests.** `TestAFollowerCommitsItsCutAfterFilesAreSetAside`, `TestAForcedDrainKeepsFilesBesideASlowCut` and `TestAForcedDrainAfterARestartKeepsTheFollowersCut`.
