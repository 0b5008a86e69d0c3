# deploy-7: uploads that landed after `rm` stayed in the store

**Showed:** a host was paused while its actors uploaded, the actors were removed, and the host went on. Packs stayed under `data/ID`.

**Cause:** the controller sweeps a removed actor once.

**Fix:** only the worker knows when its last upload has ended. 15 s after an instance ends, it reads the head, and sweeps if that is a tombstone. It waits out an outage of the store.

**Cost:** one read for each instance that ends.

**Test:** `TestAnUploadThatLandsAfterARemovalIsDeleted` covers the sweep, and the case its call by the worker.

**Attempt to break it.** No test of the project's covered the worker's call. `TestAWorkerDeletesWhatItsRemovedActorHasUploadedLate` does, and fails without it.
A worker that was killed within the 15 s left the packs, even if it started again.

**Second fix.** 15 s after any lease has begun or ended, in each new term, and every six hours, the leader lists `data/` and sweeps each removed actor that it finds there. That needs no state, and also frees what earlier releases have left.
It costs a listing of all objects, for a twentieth of the time at most. `TestALateUploadIsDeletedThoughItsWorkerDies` fails without it.
