# The cluster autoscaler stopped actors after ten seconds

Found by a tester of 13a1cdef, a model, by replaying the autoscaler's steps.

**How it showed.** An actor without room elsewhere was stopped 11 s into a drain of 600 s.

**Cause.** The autoscaler evicts DaemonSets' pods too. The worker then drains itself, and waits only 10 s for room.

**Fix.** The worker's pod has the annotation `cluster-autoscaler.kubernetes.io/enable-ds-eviction: "false"`. It costs nothing.

**Test.** `TestTheChart/has_no_worker_ended_that_still_has_actors`.
