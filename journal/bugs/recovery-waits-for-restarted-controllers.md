# `node recover` waited without end for controllers that had all restarted

Found by an independent tester of the store's fixes. 3e6ac60 has it too.

**How it showed.** Two store disks were lost and all controllers restarted, as in a power cut. The command said and did nothing, and the store stayed down.

**Cause.** It first asks the controllers which actors run. A leader that nobody can vouch for waits 10 s for the store, and then answers `unavailable`. The client takes so long an attempt as served, and tries again without end.

**Fix.** The command gives up once no actor has been listed for 30 s, and goes on as it does when the controllers are down. A long list that keeps coming is not cut short.

**Not chosen.** A final error from the leader. Other calls rightly wait there for a store that is starting.

**Cost.** Such a recovery waits for 40 s. As one without controllers does, it fences all actors that are in doubt and revokes all tokens.

**Tests.** `TestARecoveryWaitsForSlowControllersButNotForSilentOnes` fails without the limit. On a local cluster the recovery now ends after 49 s. 3e6ac60 had done nothing after 150 s, and this release, before the fix, after 200 s.

**Attempt to break it,** by an independent tester. It held. With two store disks lost, the recovery ended after 50 s beside restarted controllers, 70 s beside one of three, and 74 s beside three paused ones.
Each time a running and a suspended actor came back with their counts, and `fsck` found them whole. Without `--accept-loss` it ended too. Other calls [had the same wait](calls-wait-for-the-index-without-end.md).
