# A forced drain keeps only the cut or the files

**Found** by a tester who read [the fix for files beside a follower's cut](a-forced-drain-dropped-files-beside-a-followers-cut.md). **Open.** An actor is in a refused state, only its follower has its last cut, and it is forced off its worker. Each of two cases was shown on a cluster, and a run with neither trigger kept both the cut and the files.

- The store takes 10 Mbit/s, and the cut has over 20 MiB. The follower commits the cut, and no generation has the later files.
- The worker has restarted since that cut. The files are kept, but the actor runs from the generation before the cut. 13a1cdef does the same.

**Cause.** Files that are set aside void the cut, so its commit comes first, and both share 8 s. A worker that has restarted has the cut in its spool, but does not commit it: the list of the cut's host files was only in memory. Nor does it know that a follower has the cut, so it sets the files aside.

**No fix was tried.** A longer wait only moves the first limit: that case needs files that can be set aside without voiding a cut. The second needs the host files in the spool's note. To commit without them could make a generation that no other host can restore, and to skip the files would lose those instead.

**Tests,** which are expected to fail: `TestKnownAForcedDrainDropsFilesBehindASlowCut` and `TestKnownAForcedDrainAfterARestartVoidsTheFollowersCut`.
