# A reissued bundle lost the node's own settings

**Found by** a model that read the manual's limits.

**How it showed.** A change of keys has every bundle issued again. The new one lacked `dir`, `zone`, `hide` and `deny`, so a store node started empty, or tenants saw more.

**Cause.** `issue` wrote only what `cluster.yaml` has.

**Fix.** A bundle notes, in a comment, the settings that it was issued with. The next `issue` merges three ways: what was edited stays, and the rest follows `cluster.yaml`. A bundle that cannot be parsed is not replaced.

**Not chosen.** Keeping every old setting: an `allow` that is taken out of `cluster.yaml` would then stay for ever. That is still so for a bundle without the note, and `issue` names what it has kept. A new key in place of the comment: earlier releases refuse it.

**Limit.** `issue` cannot see an edit that was made only on the node.

**Tests.** `TestAReissuedBundleKeepsItsEditsAndFollowsTheCluster`, `TestDeployment`.
