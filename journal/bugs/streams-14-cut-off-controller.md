# Clients stayed with a controller that could not reach the worker

**How it showed.** Each command waited 80 s and failed, while the two other controllers worked.

**Cause.** The controller answered `deadline_exceeded`, after which clients do not move on.

**Fix.** A controller that does not lead answers `unavailable` after 8 s of attempts without an answer, if the leader says all along that the actor runs.

**Cost.** The first call loses about 9 s.

**Tests.** `TestAPursuitLastsWhileItIsServedAndNotWhileItIsCutOff`, which fails without the fix. The case passes; the TypeScript change was not run against a partition.

**Tried.** The controller's change alone left the case failing: both packages changed controllers only for an error in the HTTP status, not for one at a stream's end. They now do for both, and the packages of 3e6ac60 still do not.

**Attempt to break it.** A second look read the fix and ran the case again. It passes, and nothing was found.
