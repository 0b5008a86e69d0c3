# A split line of the kernel's log hides a host's kill

**Found by** a model that read the code against `Documentation/ABI/testing/dev-kmsg`.

**Cause.** The kernel prints `oom-kill:` in pieces, and another message between two of them ends the record. The first piece counted as having named the victim's group, so the kill that followed was taken for a neighbour's. Within 10 s of the actor's own shortage, a host's kill was then blamed on the actor, and its outcome saved. A whole line whose victim ended by itself did the same for the next kill, if that one's line was left out by the kernel's rate limit.

**Fix.** Only a whole line counts, and only for the kill of the pid that it names. Any other kill by the host is of an unknown group, which errs towards going back to the last generation.

Joining the pieces was rejected: a stranger's fragment looks like one of them.

**Left.** If the line is split or left out, a kill for a limit further up is still told from the actor's own by the counts alone.

**Test.** Two rows of `TestTheLogTellsAHostsKillJustAfterTheGroupsOwnShortage` fail without it.
