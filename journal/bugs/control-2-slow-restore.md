# control-2: a slow restore never ends

**Showed** as an actor that stayed `starting`, because each rebuild over a slow link hit its fixed limit and the next began from nothing.

**Cause.** The limits of a rebuild, a round and a last cut bounded the whole.

**Fix.** They bound the time since the last transfer under their context succeeded (`blob.WhileAdvancing`).

**Cost.** A suspension over a slow link keeps its actor stopped for as long as its last cut is advancing.

**Not done.** A rebuild that does stand still for its whole limit drops what it has fetched. Blocks that the volume's server fetches for a restore do not count as progress.

**Test.** `TestOnlyTheTimeWithoutProgressIsLimited`.

**Attempt to break it.** A second look read the change and ran the case again, which passes. What is listed as not done is still so.

**A move's rebuild.** The source's wait for it kept a fixed limit, which alone lets the stopped actor run again if a target answers pings and never finishes. The source now asks every 10 s whether the target's rebuild is still within its own limit, and counts that as progress.
So a target that hangs is given up after two minutes, where it was one. One of 3e6ac60 does not answer that question, and keeps the fixed limit. The test is `TestAMoveWaitsForARebuildForAsLongAsItAdvances`.

Someone who did not write that found no wait without an end: the target's word lasts only while its own limit on standing still holds, and the blackout lets the actor run between tries.
`TestEachCallAdmitsOnlyItsRoles` got the new call with workers as its only callers, which is as strict as for `Warm`.
