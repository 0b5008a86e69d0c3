# A drained follower took the last cut along

**Found** by a tester of 13a1cdef. An owner died in an outage of the store. A drain of its follower said "drained" after 30 s, or at its deadline. Switching that worker off lost all work since the outage began.

**Cause.** The drain's wait for a follower's cuts ended by time, on the ground that the owners have them too. It did not ask whether they lived.

**Fix.** A worker that may have the only copy of a cut is not vacated, whatever the time, the force or the leader. Its drain fails with "do not switch off", and names the actor. A forced drain no longer expels the commit of such a cut.

**Cost.** Such a drain lasts as long as the outage. One whose actor has a damaged head lasts until that is mended or the actor is removed.

**Test.** `TestNoDrainEndsWhileItsWorkerHasTheOnlyCut`.
