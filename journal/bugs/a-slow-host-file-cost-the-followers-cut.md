# A host file that the store took slowly cost the follower's whole cut

**Found by** a tester of [the fix for new host files](a-new-host-file-kept-cuts-from-the-follower.md), which had caused it.

**Showed as** a loss of 50 s in place of 15. A hot actor mapped a large program on a slow store, and its worker died 12 s later. The adoption ran out of time on that file, and the actor went back to its last generation.

**Cause.** A cut with host files that were not stored replaced the last one that had none.

**Fix.** The follower keeps that one too. An adoption stores it first, then tries the newest in the time that is left, and commits whichever is whole. No swap is sent before that choice.

To wait for a store that is only slow was weighed. It would not have helped with one that comes back slow, or has no room for the file.

**Tests.** `TestAFollowerKeepsItsLastCutThatNeedsNoHostFile`. The tester's script, which needs a file of over 80 MB on the host, shows the whole path.

**Cost.** While such a file is not stored, the follower holds up to twice the spool, and an adoption uploads two cuts. One that falls back has used all its time, and rebuilds the actor again.
