# A new node that is cordoned stalls every upgrade

Found by a tester of the fix that made [one rule for holds](../one-rule-for-holds.md), a model, on a real Kubernetes. It is open, and 13a1cdef does not have it.

**How it showed.** One node was cordoned before its worker had joined. `helm upgrade` then replaced no other worker in 90 s, and ended 32 s after an uncordon. No work was lost.

**Cause.** The issuer turns a new worker away on a node that is leaving. Its pod is never ready, and so uses up the DaemonSet's `maxUnavailable`.

**Fixes that were considered, and not built.** Admitting the worker brings back a drain that returns with actors on the node, as Stet cannot cordon a worker that it does not know. Calling the waiting pod ready needs a new answer from the issuer, a new probe, and a listener before the join. That listener would keep the node's hold from ending by itself, so a drain would wait for 15 minutes. A worker that joins cordoned would solve both, and changes the protocol.

**Test.** `TestKnownANewNodeThatIsCordonedStallsUpgrades` shows the refusal. It has no DaemonSet controller.
