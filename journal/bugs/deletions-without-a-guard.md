# Two kinds of deletion passed a recovery's guard

Found by a model that read [the journal](store-5-fenced-instance-deletes-survivors.md), and shown on a store in one process.

**How it showed.** A deletion that named an earlier recovery landed, if it came with a head of over 1 MiB, or if its group had been split off since. Only a deadline of 5 s stood between it and a surviving generation.

**Cause.** A commit that is too large for a stream was made with plain requests, which carry no guard. A recovery raises the guards of the groups that exist, and a missing guard stops nothing.

**Fix.** Such a commit's deletions still go in a stream. In a store that has split, a node copies the first guard to a group that lacks its own before it sends that group a deletion.
At first that went by the group which held the key, and so missed a child that had yet to be split off. The test showed it once in three runs.
Raising the guards of all future groups at the recovery would have stored 3,072 objects.

**Cost.** One read and one put for each node, group and run, in a store that has split. While the first guard's group is down, a node that has yet to make them leaves garbage to a later sweep.

**Tests.** `TestAGuardStopsOnlyTheDeletionsThatNameAnotherValue` and `TestAGuardOutlastsASplit`.
