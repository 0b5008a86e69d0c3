# `rm` succeeded while the actor ran on

**How it showed.** On a worker that reached only the store, the second of two removals left its process alive.

**Cause.** The worker had taken a new lease, and the leader waited only for the one that it knew.

**Fix.** The tombstone keeps `last_owner`. The leader has that lease kill the actor, or ends it, before the name is free. A new leader reads it again.

**Cost.** One more read for each removal. On such a worker a removal can wait 10 s for the next revocation.

**Test.** The simulator checks throughout that no actor runs once its removal is over. `TestNoActorOutlastsItsRemoval` has the story. It fails when the last owner is ignored. The case passes.

**Attempt to break it.** A second look read a removal against a move's swap, a late Start and a new leader, and found nothing. A tombstone that a leader of 3e6ac60 has written has no last owner, and is treated as before. The case passes.
