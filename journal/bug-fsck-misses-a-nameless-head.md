# `fsck` passed over an actor whose head is damaged

An independent tester gave the lead.

**Showed:** after the controllers had rebuilt their index, an actor whose head is corrupt was in neither `ls` nor `fsck`, which exited with 0.

**Cause:** only the head has the actor's name and tenant, so the index cannot list it, and `fsck` checked what is listed.

**Fix:** an admin's `Check` without a name, which was an invalid argument, reports those heads by ID. `fsck` without names asks that too, and fails until each is put back or deleted.

**Limit:** `ls` still cannot show such an actor, and a tenant is not told of it, since nothing says whose it is.

**Test:** `TestAHeadThatIsTooDamagedForANewIndexIsReported`.
