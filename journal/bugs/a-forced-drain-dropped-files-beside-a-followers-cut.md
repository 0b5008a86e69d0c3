# A forced drain dropped files beside a follower's cut

**Found** by a tester of 13a1cdef. On S3 an actor entered a refused state and wrote a file. A forced drain or a `down` came before its follower's cut was committed, and no generation had the file.

**Cause.** Files that are set aside would void that cut, so [none were kept](a-forced-drain-lost-the-files-of-a-refused-actor.md). On S3 a follower nearly always has one.

**Fix.** The owner commits the cut from its spool, and then sets the files aside.

**Cost.** Both share the 8 s that a forced end has. A slower cut still cost the files, and a restart of the worker cost the cut. [Both were fixed later](a-forced-drain-keeps-only-the-cut-or-the-files.md).

**Test.** `TestAForcedDrainKeepsAnActorsFilesBesideItsFollowersCut`.
