# A worker with expired credentials is not drained

**Found by** a tester of the operator's tools. **Open.**

**How it showed.** One worker's session for S3 ended, and its helper had no newer one. It stayed `ready`, its actor stayed there unsaved, and a drain failed. A forced drain lost 5 s.

**Cause.** The detour through other workers carries only TCP, so the store refuses the same credentials there. Every move needs a commit by its source.

A newer session is now [fetched at the first refusal](renewed-credentials-were-never-read.md), so this lasts only while there is none.

**Option.** A move that hands its last cut to the follower, which commits it. That is a further way to commit, and has not been built.

**Test.** `TestKnownAWorkerWithExpiredCredentialsKeepsItsActorsUnsaved`.
