# A recovery fenced a running actor that had no generation yet

Found by a tester of 13a1cdef, a model, on a local cluster.

**How it showed.** Two store disks were lost before an actor's first commit, and its worker restarted. `stet node recover` fenced the actor, whose head named that very instance, and it began from scratch.

**Cause.** A restarted worker reports the generation that it has noted on its disk. The recovery took 0 for "not noted", as releases before version 6 could leave no note.

**Fix.** That exception is gone. Every release that can run beside this one notes the generation when an instance starts, and again before it acknowledges a commit. So 0 means that there is none, and the head is compared as for any other. It costs nothing.

**Test.** `TestARestartedWorkersInstanceThatHasNeverCommittedCountsAsRunning`.
