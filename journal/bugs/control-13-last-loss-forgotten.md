# Four rollbacks erased `last_loss`

**How it showed.** After a host's death and four rollbacks, `inspect` showed no loss.

**Cause.** A head keeps four records, and the oldest made room whatever its cause.

**Fix.** The last loss that nobody asked for never makes room.

**Cost.** None. A leader of 3e6ac60 can still drop it.

**Test.** `TestTheLastUnaskedLossStays` tries every order of eight losses, and fails on 3e6ac60. The case fails there and passes now.

**Attempt to break it.** A second look read the rule and ran the case again, which passes. It found nothing.
