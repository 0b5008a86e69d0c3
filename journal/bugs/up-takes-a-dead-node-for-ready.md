# `stet up` takes a dead node for ready

**Seen** in three of six runs of `stet bench`: after `stet fault wipe worker-1` and `stet up`, a start on that worker was refused a connection.

**Cause.** `up` went by the controllers' list, where a node that has just died is `ready` until they miss it.

**Fix.** Once all are listed as ready, `up` also asks each for its health. `TestUpWaitsForTheSuccessorOfANodeThatHasJustDied` failed without that.

**Attempt to break it.** A second reader drained a worker whose disk hung. `up` then failed after its two minutes, as that worker is not healthy. It now asks only nodes that are listed as `ready`, so it does not wait for a drained one that has just died.
`TestAForcedDrainEmptiesAWorkerWithAHungDisk` failed without that. A store that refused a tenant for lack of room did not hold `up`. By reading, nor does a gateway's own certificate, since it is asked on its port for other nodes.
