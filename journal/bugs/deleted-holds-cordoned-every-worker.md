# Deleting the holds cordoned every worker

Found by a tester of the fix that made [one rule for holds](../one-rule-for-holds.md), a model, on a real Kubernetes.

**How it showed.** After `kubectl delete pod -l app.kubernetes.io/component=hold`, both workers were `draining`, each waiting for the other. When one node then lost its power, its actor was still `pending` after 90 s, beside a worker with room.

**Cause.** The operator took any hold that was being deleted for a sign that its node was leaving.

**Fix.** On a node without a mark, only an eviction is such a sign. The API server gives an evicted pod the condition `DisruptionTarget`, with the reason `EvictionByEvictionAPI`, before it deletes it. A hold that is just deleted is replaced, behind a spare and after a fresh read of the Node. `kubectl drain --disable-eviction` cordons first, so it still waits.

**Cost.** A tool that neither marks a node nor uses the eviction API is not waited for.

**Test.** `TestADeletedHoldIsReplacedAndCordonsNothing`. `TestADrainWaitsHoweverSoonAfterAHoldsDeletion` and `TestNorDoesADrainThatDeletesItsPods` show that drains still wait.
