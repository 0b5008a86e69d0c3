# `fsck` passed over an actor whose head is damaged

An independent tester suspected it.

**Showed:** after the controllers had rebuilt their index, an actor whose head is corrupt was in neither `ls` nor `fsck`, which exited with 0.

**Cause:** only the head has the actor's name and tenant, so the index cannot list it, and `fsck` checked what is listed.

**Fix:** an admin's `Check` without a name, which was an invalid argument, reports those heads by ID. `fsck` without names asks that too, and fails until each is put back or deleted.

**In `ls` too.** A model as tester found that `ls` and `inspect` still denied the actor. Most damage leaves the name legible, so the leader now takes it from the damaged bytes, only to report: the actor is listed last, as `unreachable`, and other calls name the damage
(`TestANewIndexListsAnActorWhoseDamagedHeadShowsItsName`). If the name is gone too, no call says any more that a name certainly does not exist, and an admin's list has it as `damaged-ID`.
Its tenant's list cannot: two clusters that differ only in whose actor it was have the same heads after that damage, and showing it to all would tell each tenant of another's actor (`TestKnownATenantsListLacksAnActorWithoutAName`).

**Test:** `TestAHeadThatIsTooDamagedForANewIndexIsReported`.

**Attempt to break it,** by an independent tester. `fsck` raised no false alarm for an admin or a tenant, on an empty cluster, after all controllers were wiped, after a removal beside a paused worker, or with a client or a cluster of 3e6ac60. A damaged head was tried only by the test.
One find: an admin's `fsck ""`, as with an unset variable, checked no actor and said "whole". It is refused again, and `TestSavedStates` fails without that.
