# A group that was damaged on all its nodes stopped the store

Found by a model that read the mending. A test then showed it: each node had a bad bit in another record of one group, and none could be mended.

**Cause.** Parts of two states were joined only if both were of the same entry, which nodes under load rarely are.

**Fix.** The one that mends gets the entries that lead to its state from whoever has most of them. A source that has stopped earlier applies them in a batch that it never commits, and answers from that.

**Left.** A record that is bad on all nodes has no good copy. The same holds if the only good one lies further back than the logs reach, or if an entry needs the very record that its source cannot read.
The nodes then wait with their files intact, and the other groups with them (`TestKnownARecordThatIsBadOnAllNodesStopsTheOtherGroups`).

**Test.** `TestBadBitsInOneGroupAtThreeStatesLoseNothing`.
