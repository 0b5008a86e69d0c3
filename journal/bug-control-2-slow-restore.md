# control-2: a slow restore never ends

**Showed** as an actor that stayed `starting`, because each rebuild over a slow link hit its fixed limit and the next began from nothing.

**Cause.** The limits of a rebuild, a round and a last cut bounded the whole.

**Fix.** They bound the time since the last transfer under their context succeeded (`blob.WhileAdvancing`).

**Cost.** A suspension over a slow link keeps its actor stopped for as long as its last cut is advancing.

**Not done.** A rebuild that does stand still for its whole limit drops what it has fetched. Blocks that the volume's server fetches for a restore do not count as progress. A move's `Send` keeps its fixed limit, after which the move fails and the actor runs on.

**Test.** `TestOnlyTheTimeWithoutProgressIsLimited`.

**Attempt to break it.** A second look read the change and ran the case again, which passes. What is listed as not done is still so.

`TestKnownAMoveGivesUpOnASlowRebuild` shows the limit on `Send`. It stays, as it alone lets the stopped actor run again if a target answers pings and never finishes. A fix needs the target to report its progress.
