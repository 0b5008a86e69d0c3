# One file call ran a controller out of memory

**How it showed.** 350 KiB of output from an actor's own `sh` made a controller grow by 773 MiB.

**Cause.** The directory, target and metadata that the actor printed were repeated for each record.

**Fix.** Each call is charged for its output and for each description, with the copies that encoding makes, and fails past 80 MiB. A path is at most 8 KiB. Of a tenant's calls over 256 KiB, two go on at a time in a controller, until their answers have been sent.

**Cost.** A tenant's large listings take turns. One of very many long paths is refused sooner than before.

**Tests.** `TestAListingHasABoundedCostWhateverTheActorPrints` and `TestATenantsLargeListingsTakeTurns`; both fail without the limit. The case passes: 4 MiB.

**Attempt to break it.** A second look read the fix and ran the case again. It passes, and nothing was found.
