# A deleted Node's actors were killed

Found by a tester of 13a1cdef, a model, on Kubernetes 1.34.

**How it showed.** Actors that had not left about 50 s after `kubectl delete node` went back with a loss.

**Cause.** Kubernetes deletes such a node's pods without grace, 40 s later at the earliest. The operator's drain had no deadline, and so forced nothing off.

**Fix.** The deletion is a departure with a deadline of 40 s.

**Cost.** Actors without room are saved and stopped after 25 s. That time begins anew at a change of operator.

**Test.** `TestADeletedNodesActorsAreSavedBeforeKubernetesKillsThem`.
