# An upgrade during an outage of the store deleted all workers

Found by a tester of 13a1cdef, a model, on Kubernetes 1.34.

**How it showed.** The store was away for 20 s during `helm upgrade`, and all old workers' pods were deleted together. If the outage outlasted their grace, every actor went back.

**Cause.** `/healthz` fails on every worker while the store is away. A DaemonSet replaces all old pods that are not ready, whatever `maxUnavailable` says (`rollingUpdate` in Kubernetes's `pkg/controller/daemon/update.go`).

**Fix.** A worker's pod becomes ready as before, and no number of failed probes makes it unready again. A new pod that cannot become healthy still halts the upgrade.

| Option | Why not |
|---|---|
| Readiness that ignores only the store | A worker also loses its lease in an outage of both store and controllers |
| `OnDelete`, paced by the operator | `kubectl rollout status` refuses such a DaemonSet, and scripts wait with that |

**Cost.** A release whose workers fall sick only after they have been healthy no longer halts its own upgrade. Kubernetes does not show a sick worker as unready.

**Left.** The pods of 13a1cdef have the old probe, so the upgrade away from it is still exposed. Kubernetes also calls a pod unready while its node is, or while its container restarts. An upgrade replaces those out of turn.

**Test.** `TestTheChart/has_no_worker_ended_that_still_has_actors`.
