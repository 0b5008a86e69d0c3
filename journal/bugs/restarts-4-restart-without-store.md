# restarts-4: a worker's restart during an outage of the store undoes its actors' work

**Showed** as an actor that froze at the restart, and was rolled back when the store returned.

**Cause.** A new process could get a lease only by a write to the store, and served nothing before it had probed the store.

**Fix.** A process that has no lease after 250 ms renews its predecessor's with the controllers, and goes on trying to open its own. That covers SIGKILL too.
- The lease's name and its promise (term and voters) are a note in the fence's table. So it is written without a disk, before any beat or head uses it, and does not outlast a reboot. The lock on the directory shows that its writer is gone.
- The heir keeps the promise, and its beats cover any grant that the old process may have had. It never renews through the store.
- Nothing is started, claimed or handed over under that lease. Only instances that the fence has under it run on, and are reported and served. One that was fenced for a handover waits for the store, or is evicted if only this worker lacks that. A forced stop ends an instance unsaved, as on any such worker.

**Cost.** Those actors are not saved until the store is back, like all others. No change of protocol. 3e6ac60 leaves no note, so the first restart of an upgrade still needs the store.

**Tests.** In `internal/control/lease`, 400 seeds with restarts never let an ended lease run, and catch an heir that forgets the promise. `TestARestartWithoutTheStoreKeepsItsActorsRunning` in `test/clustertest` fails if nothing is inherited. Every restart in `test/sim` has an heir.

**Tried.** The first version called an evicted epoch unrun if this process had not run it, which hid a loss. The simulator found that at seed 17.

**Attempt to break it.** A second look cut a worker with six actors off from the store, and killed its process twice. All ran on with their unsaved files. An actor that died during a third restart failed over with a `last_loss`. A rollback, `rm` and a forced drain each left no second copy, and the drain named every loss. Cut off from the controllers too, the heir's actors failed over; restarted with the controllers back, it kept its old copy frozen. A copied directory was only reasoned about: on another host it has no note. The one fault found is in [restarts-5](restarts-5-generation-zero.md).
