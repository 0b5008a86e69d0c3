# Hot neighbours starved small actors of saving

**Found by** a tester of 13a1cdef. A worker could send 40 Mbit/s, and four hot actors joined six small ones. The small ones' newest cuts got 76 to 83 s old, in the store and on their followers.

**Cause.** Deliveries to followers passed no window. Each hot actor sent eight packs at once, which timed out after 10 s and began again.

**Fix.** Each follower has [a ranked window](../admitting-cuts.md), and a call fails only without progress. The first form kept its width from better times: for half a minute after the link had narrowed, cuts still reached 16 and 19 s, and 3 of 11 runs failed.
The window now begins narrow with each run of large packs, and counts a pack that takes over 3 s as lost. In six runs, the oldest cut was then 3 to 7 s old.

**Cost.** A large delivery needs about four packs' round trips to reach its full width. If the link narrows in the middle of one, the eight packs in flight still have to pass.

**Tests.** `TestSmallerCutsPassLargeOnesOnANarrowLink`, `TestDeliveriesDoNotCrowdALinkThatHasNarrowed`, `TestTheWindowClosesSoonIfTheLinkNarrowsInADelivery` and `TestADeliveryThatAdvancesHasAllTheTimeThatItNeeds`.
