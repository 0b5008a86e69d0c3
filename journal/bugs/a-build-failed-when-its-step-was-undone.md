# A build failed when a failover undid its step

**Found by.** A tester of 13a1cdef.

**How it showed.** On S3, a build's worker and follower died in a `RUN` that had printed. The build failed with "no session".

**Cause.** A `RUN` was one `Exec`, which starts an undone command again only in some cases. Only transfers were repeated, each by itself.

**Fix.** Whatever needs the build's actor is repeated as a whole, in a new actor that is given the stored layers. That replaces the repetitions of single transfers, and needs to know nothing of what the old actor kept. An exit code is not repeated.

**Cost.** A transfer that breaks off costs a new actor and its step, where it cost the transfer.

**Test.** `TestABuildRepeatsAStepThatItsActorHasLost`.
