# A fork or a removal waited for as long as the store was away

**How it showed.** In the [list of waits](../waits.md). A swap of a head is repeated until its context ends, and two of the controllers' had no limit. If the store went after the call's first reads, `fork` hung
while it held its parent's turn, and so did the `rm` of a fork, in freeing its pin. Neither had a reason, so the 75 s did not apply.

**Fix.** Both end once no call to the store has succeeded for 10 s. The fork fails and is undone. The removal returns, and its sweep is repeated later, as for a store that refuses deletes.

**Cost.** A fork no longer outlasts an outage that begins in just that moment.

**Test.** `TestAForkEndsAlthoughTheStoreGoesInItsSwap` and `TestARemovalEndsAlthoughTheStoreGoesInItsSweep`.
