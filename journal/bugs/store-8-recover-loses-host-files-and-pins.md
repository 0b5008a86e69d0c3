# store-8: a recovery lost host files and pins, and `fsck` said "whole"

**Showed:** an actor started after a recovery was stuck once the hosts had another build of a file. A fork lost its pages when its parent was removed.

**Cause:** a worker remembered for ever which host files it had stored. Nothing put a lost pin back. `fsck` read neither.

**Fix:** each instance asks the store for its own host files, and again when its head gets a recovery's mark. A recovery deletes the `count` of a file that lacks a part, so that it is stored anew.
For each fork it follows the chain of pins, and pins what is loose directly in the head of the actor that owns it. That pin names a small manifest that only lists the packs, since the forked one may be gone. An owner whose head is lost gets a tombstone to hold it.
`fsck` checks host files against their hashes, seeds and pins.

**Cost:** one small read for each host file at an instance's first checkpoint. `fsck` reads an actor's host files. A pin that a recovery puts on a remoter ancestor lasts until the fork is removed.

**Tests:** `TestARecoveryPutsLostPinsBack`, `TestAHostFileThatHasLostAPartIsReportedAndStoredAgain`, `TestACommitAfterARecoveryStoresItsOtherNeedsAgain` and `TestACheckCoversTheSeed`.

**A sibling:** a pin or a label whose manifest was lost stopped the actor's collection for good. After a recovery such a manifest counts as reaching nothing, unless it is the newest. `TestCollectionGoesOnPastManifestsThatARecoveryHasLost`.

**Another:** a worker with a damaged image in its cache would have started new actors on it. A recovery now removes such an image from its tenant's list. `TestNothingIsAcknowledgedOnAnImageThatARecoveryHasLost`.

**Attempt to break it.** A second look found two faults, each with a test that failed before. A fork whose pin was written before a recovery, and its head after it, had no mark, and no pin if that was lost. It now reads its parent's head again, and is marked or called off (`TestAForkThatSpansARecoveryIsPinnedOrFails`).
And a removal dropped the mark, so an actor with a pin on a lost manifest could never be swept (`TestAnActorWhosePinNamesALostManifestCanBeSweptOnceRemoved`). Forks of forks with removed parents came through the recoveries of [store-6](store-6-acks-after-recover.md).
