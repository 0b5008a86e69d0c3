# `status` counted a dead follower's cut

**Found** by a tester of 13a1cdef. A follower died in an outage of the store, when its lease cannot end. `status` put 11 s of work at risk, and the owner's death then lost 53 s.

**Cause.** The owner forgot its follower's cut only at a commit or a change of follower.

**Fix.** It also does when a delivery fails. While the store lacks a cut of a resting actor, that is delivered again every few seconds, so a follower's death shows within seconds, and a hang within 10 s more.

**Cost.** After one failed delivery to a living follower, the work at risk is overstated until the next cut arrives.

**Test.** `TestAFollowersCutStopsCountingOnceADeliveryFails`.
