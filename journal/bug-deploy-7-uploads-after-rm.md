# deploy-7: uploads that landed after `rm` stayed in the store

**Showed:** a host was paused while its actors uploaded, the actors were removed, and the host went on. Packs stayed under `data/ID`.

**Cause:** the controller sweeps a removed actor once.

**Fix:** only the worker knows when its last upload has ended. 15 s after an instance ends, it reads the head, and sweeps if that is a tombstone. It waits out an outage of the store.

**Cost:** one read for each instance that ends.

**Left:** a worker that stops for good within those 15 s leaves the packs.

**Test:** `TestAnUploadThatLandsAfterARemovalIsDeleted` covers the sweep, and the case its call by the worker.

**Attempt to break it.** No test of the project's covered the worker's call. `TestAWorkerDeletesWhatItsRemovedActorHasUploadedLate` does, and fails without it.
A worker that is killed within the 15 s leaves the packs even if it starts again: `TestKnownALateUploadIsDeletedThoughItsWorkerDies`.
