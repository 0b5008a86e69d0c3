# Steady updates kept an actor from failing over

**How it showed.** Under 100 updates a second it stayed `starting`.

**Cause.** A Start needed one token to last from the leader's read to the worker's swap, and that swap could itself lose every race.

**Fix.** A write of only the spec, a pin or a rollback's preparation keeps the token's part before a dot, and takeovers and rollbacks compare that. Older nodes compare all of it and write fresh ones, so nothing is gated. Updates and forks also leave the head alone for 250 ms after each swap while the actor starts or moves, and for 20 ms while it runs.

**Cost.** At most 50 updates or forks a second of one running actor, and 4 while it starts.

**Test.** `TestChangesAsideMakeNoTakeoverStale`. It fails when every write makes a whole new token. Only the case covers the rests; it passes, with failovers of 4 and 2 s.

**Attempt to break it.** A second look read every write that keeps the token's first part, and what a node of 3e6ac60 makes of such a token, and found nothing. The removal of a fork still makes a whole new token for its parent, but forks are paced. The case passes, with failovers of 4 and 2 s.
