# A recovery gave a removed worker its store key back, if the controllers had restarted

Found by an independent tester of the operator's tools.

**How it showed.** The surviving store disk was older than a `node rm`, and the controllers had restarted since the others were lost. After `node recover`, the key in that worker's bundle read heads again, for good.

**Cause.** A controller wrote back only the revocations that its process had read from the store. Those that it had loaded from its directory, or heard from its peers, it only refused itself. Store nodes learn them from the store alone.

**Fix.** It writes back all that it refuses, each in its list. The second copy of the list is gone.

**Cost.** A store that is founded anew under the same authority gets the earlier revocations, which the controllers went on refusing anyway.

**Test.** `TestARestartedControllerStoresTheRevocationsThatARecoveryLoses` fails without it. The tester's script passes.

**Attempt to break it,** by an independent tester. The first script passes, and the test did 15 times. By reading, a list that lacks nothing is not written again. Nothing was found.
