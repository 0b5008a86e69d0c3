# `status` counted a dead follower's cut

**Found** by a tester of 13a1cdef. A follower died in an outage of the store, when its lease cannot end. `status` put 11 s of work at risk, and the owner's death then lost 53 s.

**Cause.** The owner forgot its follower's cut only at a commit or a change of follower.

**Fix.** It also does when a delivery fails, or when an offer or a pack of up to 1 MiB goes unanswered for 3 s. While the store lacks a cut of a resting actor, that is delivered again every few seconds.
The first fix waited for the failure. A call to a dead host takes 10 s for that, and the case failed in one run of two.

**Cost.** After one such delivery to a living follower, the work at risk is overstated until the next cut arrives. A hot actor's dead follower can still count for 10 s, since its large packs may take that long.

**Tests.** `TestAFollowersCutStopsCountingOnceADeliveryFails` and `TestAFollowersCutStopsCountingLongBeforeACallToItsDeadHostFails`.
