# `cp` from a suspended actor failed just after an election

**Found by** chance, in a model's test of upgrades.

**Cause.** A new leader waits 1.5 s for the workers' reports, and then serves calls. One that needed a worker to open saved files failed at once with "no worker fits" if none had found that leader yet. The same held while the only worker restarted.

**Fix.** `Locate` waits up to 10 s while a worker may return, or the term is younger than a lease. `cp` and every file call on saved files pass there.
The other calls that choose a worker already waited: a start, a fork, a move and an image's import. A resumption keeps trying.

**Test.** `TestReadingSavedFilesWaitsForAWorkerToFindANewLeader`.
