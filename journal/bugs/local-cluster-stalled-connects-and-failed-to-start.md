# A local cluster stalled connects, and did not come up without a removed store node

**Found by** models as testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Some 270 of 6,000 short connections to a healthy server were refused | After the server had closed first, the hub's stack ignored that port for the minute of `TIME_WAIT` | That lasts half a second, less than a first packet takes to be repeated | `TestALocalClusterTakesAPortAgainAfterTheServerHasClosedFirst` |
| After `node rm store-4` and `down`, `up` waited for two minutes and failed | It wanted every store node ready | It takes one that is leaving or has left as it is | `TestALocalClusterComesUpAfterAStoreNodeHasBeenRemoved` |
