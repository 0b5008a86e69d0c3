# A follower's drain did not wait for an actor's first cut there

**Seen.** `TestADrainedFollowerMayBeSwitchedOff` failed once in CI: the drain returned while the store still lacked the follower's cut.

**Cause.** A drain waited only for the cuts that owners had reported, and an owner samples its actors once a second. A drain in that second saw no holder.

**Fix.** The holder's own report, which comes with its word that it knows of the cordon, now holds the drain until the owner has named it too, or for 5 s. After that the owner's word decides, as before.

We did not let the holder's word decide alone. It keeps a cut for up to a minute after the store has caught up, so most drains would have waited their full 30 s.
A later cut on the same holder can still be missed for a second, but only when the store had caught up within that second.

**Test.** `TestADrainWaitsForACutThatItsOwnerHasYetToReport` in `test/sim`, which fails without the fix.

**What it uncovered.** Once first cuts and urgent ones went to followers, a drain with a short deadline could fail only because it kept such a cut, even with `--force`. That wait now ends at the drain's deadline, as it did after 30 s. `TestAFollowersCutFailsNoDrainAtItsDeadline` has that.
