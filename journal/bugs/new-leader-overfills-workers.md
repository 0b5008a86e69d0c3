# A new leader overfilled workers, and passed the limit on failovers

**How it showed.** A worker and the leader died together, and six actors used 1,817 MiB on a worker with `memory: 1GiB`. It also happened under the same leader in half the runs. In the simulator, 501 of 2,000 workers failed over in 5 s, where the limit is 100.

## Sizes

Only reports told a leader an actor's size, so a new one took a dead worker's for 64 MiB each.

| Option | Why not |
|---|---|
| Store sizes in etcd | 150,000 actors would write whenever they grow, and an index can be lost |
| Go by `--memory` | The default is 4 GiB, so three quarters of the reference fleet's room would go unused |
| Work it out from the generation's index | The leader would read every manifest and layer in a failover, and shared pages count twice |
| **A `footprint` in the head** | Chosen. The leader reads the head anyway, and the commit writes it anyway |

It is in the manifest too, for forks and rollbacks. The release before ignores both and drops the head's at its next swap, so it is never stale. A head without one counts as before, until its next commit.

## Reservations

Sizes alone leave the second cause: the leader's figure of free memory is up to two seconds old, and a new leader does not know what the last has sent.
So the worker reserves the footprint before it takes the head (`life/room.go`), and refuses what does not fit. It samples its memory again as each rebuild or instance ends, and counts an instance that is loaded on demand at its full size.
An actor that has been handed over is never refused. A refusal is an ordinary failed start, which any leader understands.

**Cost.** A half-loaded rebuild counts in both the sample and its reservation, so a nearly full worker can refuse what would fit. The leader then tries again, after 15 s at most. A resumption that used to be squeezed in as 64 MiB now waits for room.

## The rate

A new leader finds a dead worker's actors by their heads. After 10 s it revoked the lease that held them, which is meant for a worker that renews and does nothing, and pays no toll.
Charging revocations would have delayed those of live workers, which fail nothing over. Now a silent lease is never revoked: the grantor seals it anyway, at its rate.

## Tests

`test/sim/zone_test.go`. Without the last fix, 82 of 600 workers failed over in 5 s, where the test allows 60. Without sizes, the worker has to refuse; without reservations it takes six actors in the room for three.
My first test of overfilling passed without reservations, as a new leader that knows the sizes counts the starts that it repeats. `TestAWorkerTakesOnlyWhatItHasRoomFor` makes the leader's figure stale instead.
On a local cluster, three actors now use 908 MiB of the 1,024, and the others wait.

## Attempt to break it, by a model that had not written the fix

**A resumption that waited for ever.** `memory` only says when a worker takes no more, so an actor can grow past it. One of 1,020 MiB ran on a worker of 1 GiB, was suspended, and stayed `pending` beside that empty worker.
The release before did the same until the leader changed, when it forgot the size (read, not run). With sizes in the head, only a new setting helped.

Now an actor that is larger than every live worker goes to an empty one, and a worker's only actor is limited by the machine alone (`TestAnActorThatHasOutgrownEveryWorkerIsResumed`).
To squeeze it in beside others would overfill them again. A model that read this pointed out that a busy fleet has no empty worker.
So the least used one is now emptied by moves, if the others have room for its actors. That is one worker at a time, and another once an actor has failed three times to leave. At first that took ten minutes, as a tester showed with an actor that could not be saved (`TestAWorkerThatCannotBeEmptiedIsPassedOver`). It is not cordoned, only the last choice, so no failover waits for that.
`TestAWorkerIsEmptiedForAnActorThatHasOutgrownAll` shows it in the simulator and on a local cluster. The cost is a move for each of those actors. Where they cannot leave, as from the only worker, it still waits.

**Held.** I expected 1,200 MiB under `MADV_FREE` to count in the footprint, but a cut drops them first, and 3 MiB were restored. A hot actor's use showed no twin at twelve looks, and the footprint is read after the twin has been drained.
Nine idle actors of 103 MiB failed over to a worker of 1 GiB within 4 s, with no refusal.
