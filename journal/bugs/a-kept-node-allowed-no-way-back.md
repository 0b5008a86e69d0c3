# A node that was kept on the old release allowed no way back

Found by a model as tester, who followed the changelog. It kept one worker old, and a store node then refused to go back. With a store node kept, a worker that went back got no actors.

**Cause.** The store's version and the cluster's each rose with its own last node.

**Fix.** They need not rise in one step, as an earlier look had assumed. The leader asks a store node for its oldest member's version, and counts that among the cluster's nodes.
It writes the cluster's version to `control/version`, and the store rises no further than that. A store without `control/serial` has had no controller, and waits for none.

**Cost.** The store's new codes and splits wait for the last worker, and a store node that is down holds the whole cluster until it is removed.
A leader that begins without an index does not wait for the store's answer.

**A store's outage.** At first a leader also gave up after a minute without an answer, in case its addresses were stale. A model as tester showed that an outage then ended the way back.
It now waits for good, so stale `store-peers` hold the version until they are corrected. `TestASilentStoreHoldsTheVersionUntilItAnswers` fails without that, and the tester's script passes.

**Tests.** `TestAStoresVersionWaitsForItsClusters` and `TestAnOldStoreNodeHoldsTheClustersVersion`. The tester's script passed in both orders beside eef90c09 and 235eed42, and both versions rose after the last node.

A model as tester found that a node on an empty disk told its own version as the store's lowest. It now tells none (`TestANodeThatKnowsNoStoreVouchesForNoVersion`).
