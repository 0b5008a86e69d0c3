# A recovery emptied groups whose keys a survivor had

Found by a model that gave a loosened test the case which it had been made to avoid: a lost disk's last snapshot lands.

**How it showed.** One survivor had all keys, from before two splits. Another had just been sent one of the four later groups. The recovery began up to three groups empty, said that no disk was left of them, and dropped their keys from the first survivor.

**Cause.** A group counted as gone if the newest replica of its parent had split. Older replicas of its ancestors were not looked at.

**Fix.** The recovery refuses, and names the node to start empty for either choice. Keeping both would take a copy of objects between groups, before the older replica is overwritten, and was not built.

**Test.** `TestRebuildFromASurvivorThatHasMissedWholeSplits/one_snapshot_lands` failed in four of six runs. The group that lands is not chosen.
