# Followers were blamed for their owner's link

**Found by** a tester of 13a1cdef, and in a fleet's logs. Hot actors' followers were replaced as slow again and again. Each new one had to be sent all that the store lacked, so one actor had no new cut anywhere for 85 s.

**Cause.** A follower lagged whenever a delivery ended over 3 s after its spool, however large the cut and however full the owner's link. That also made the actor's commit urgent, which took the same link.

**Fix.** A follower lags only if it refuses a cut, or falls behind its share of [a pace](../admitting-cuts.md). It is not blamed while it answers, and takes packs at least half as fast as the owner's other followers.

A tester found that the first form of this fix kept a follower that had just turned slow for 16 s in place of 8, as its rate changed only when a pack arrived. Packs that are overdue now lower it too.

**Cost.** A follower that turns slow is replaced after 10 to 12 s, against 8, since its earlier pace counts for up to 3 s. One that takes 40 MB/s is kept, though another might be quicker. An owner that has sent large cuts to only one follower in the last minute cannot compare, and still blames it.

**Tests.** `TestAFollowerLagsByItsPaceAndNotByTheSizeOfTheCut`, `TestAFollowerDoesNotLagForTheOwnersOtherDeliveries`, `TestAFollowerThatTurnsSlowIsBlamedBeforeItsNextPackArrives` and `TestAFollowerIsBlamedOnlyIfAnotherDoesBetter`.
