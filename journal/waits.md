# What ends each wait

The waits of `internal/node` and `internal/control`, from a search for receives, sleeps, retries, semaphores and calls to the store, and a reading of those that can block. Periodic loops, plain locks, and joins of goroutines
that are listed themselves are left out. Every wait also ends with its process, its term or its caller, unless the row says otherwise. None ends a system call that the kernel holds in state D.

Two things underlie many rows. A read, upload or deletion in the store is tried six times, which takes about 45 s if it is silent. **A swap of a head is repeated until its context ends**, so each needs a limit of its own.
Two had none, and [have one now](bugs/control-endless-swaps.md). A call between nodes ends about 6 s after its peer has stopped answering pings.

## An instance's steps

An actor's orders queue behind its one step. Only `Kill`, `Evict` and `Drop` do not.

| Wait | What ends it |
|---|---|
| `Read`, `Claim`, `Accept`, `Reclaim` | 5 s |
| A place for a cold restore | The end of another's `Rebuild`, or the order's withdrawal |
| `Rebuild`, with its wait for helpers and for an earlier instance's remains | A minute without progress, and a second for each 50 MiB of memory |
| `Thaw` | A minute |
| `Open` | The tries of its reads. It is begun again after 0.5 s, and orders get their turn between. |
| `Warm` | Twice a rebuild's limit. The move then goes on cold. |
| `Round`, with its wait for a checkpoint under way | Twice a rebuild's limit without progress. So the rollback of a running actor whose worker lacks the store outlasts its call's 75 s, and then happens. |
| `Cut` | A minute without progress; in a move, the blackout's 4 s, doubled at each try |
| `Send` of a `Prepare` | 2 s without an answer to a ping, the blackout, or a rebuild's limit after the target last said that it advances |
| `Send` of a `Start` | 30 s of repetitions, and a minute in all |
| `Commit` | The store. After 5 s it is reported as stuck; if only this worker lacks the store, the leader makes the swap. |
| An exit's flush of connections | 30 s in which no far end takes a byte |
| An exit's `Fence` and `Exit` | The store, as ending them would lose work. With a `ForceStop` waiting they are stuck after 5 s, and evicted if only this worker lacks the store and that is still wished. |
| An exit's wait for output, and for the freeze | 0.3 s; 5 s |
| `End` | 2 s for a cut to give up, and then the kill of the processes |
| A frozen copy; an offer of a move | 10 s in a move, and a minute for a standby; a minute |

## The rest of a worker

| Wait | What ends it |
|---|---|
| A routine checkpoint's commit | The store, or the instance's end. The actor runs meanwhile, and its status says so. |
| A cut's tries | `engine.WorthAnotherCut`. One that takes 15 s is shown in the status. |
| A turn on the link to the store | 45 s in which nothing gets through |
| A requested checkpoint | Its cut's outcome, or the caller |
| A durable reply | Its checkpoint, or 2 minutes, which resets the connection |
| A host file's turn to be saved; an image's turn to be built | The holder's upload; an import has an hour |
| A load that yields to others | 3 s |
| Pages that cannot be fetched | The store. After 10 s the instance is reported as starved, and is rolled back if only this worker lacks the store. |
| Background loads, an image's stock, an audit after a recovery | The store, or the instance's end. An audit holds up that instance's cuts, which need the store too. |
| A label from inside | 3 s for a leader, 20 s in all |
| A place to read a resting actor's files | A minute, and 2 with the rebuild |
| Reading or waiting for a command; a write to it | The command, its removal, or the caller. One that nobody reads is hung up after a minute. |
| A command's birth; a copier's receipt; the acknowledgment of an exit code | 2 s; 10 s; a minute |
| A relayed connection's peer | 4 s, or 2 minutes if it has paused; 2 s for a forwarder's host that answers nothing |
| A forwarded connection | Its ends, the loss of its actor, a drain's reset, or 10 minutes of a shutdown |
| A gateway's probe in a move | A second |
| The watchdog's start and answer | 30 s; 2 s |
| The directory's lock, at a start | 10 s |
| The store, at a start without a lease to inherit | The store. The worker logs it. |
| A restart's wait for loads and arrivals | 14 minutes; arrivals are refused after 3 |
| A shutdown's wait for the leader, and for saves | 10 s without a move; 14 minutes |
| Letting go of instances; the last grant | A minute, which ends the lease; 1.5 s |

## A controller

| Wait | What ends it |
|---|---|
| A leader | 2 s |
| A call to etcd, and so a call's `sync` | 5 s. A failed write ends the term. |
| Joining with an empty disk; etcd's start | The other controllers. It logs the reason, and calls get `unavailable`. |
| A new leader's first reports | 1.5 s, and 5 s at most |
| Its trust in the index | The store or another controller. Calls get `unavailable` after 10 s. |
| The rebuild of the index | The store. Calls that need it get `unavailable` after 10 s. A drain waits as long for unread heads at its end, if it needs them. |
| The store's count of the index's writes, in a call that changes a wish | 10 s |
| A gateway's address, for a new leader's first descriptions | 3 s |
| A stray's head and its adoption; a look for a recovery | A minute; 10 s |
| An earlier attempt of the same request; a head's turn | That attempt or change, which is in this table |
| An actor's state, in any call | 75 s, if there is a reason. Without one a step is under way, which has its own limit. |
| A command for a worker | Its steps, a lost ping, or its lease's end. A `Start` on a worker without the store is abandoned after 10 s, and a `Stop` once it is stuck. |
| A read or swap of a head; a revocation | 10 s |
| A fork's swaps; a sweep | 10 s in which no call to the store succeeds |
| `fsck`, a listing of images, a seed's upload, a log's replay | The tries of each call to the store |
| A checkpoint on request | Its worker's answer, or 75 s in which that lacks the store |
| A worker that does not answer a relayed call | 75 s; 8 s at a controller that does not lead |
| A move's target, or a new actor's worker, that is away | 10 s; any other room for a new actor, 1 s |
| A lease that holds an actor and does not run it | 10 s, and then its revocation or a [recall](bugs/control-8-store-only-worker.md) |
| An actor that fits nowhere | A worker. Calls fail after 75 s with the reason. |
| A drain | Its timeout, 15 minutes unless given; with `force`, 35 s more; 10 s for resets |
| A worker's hearing of its cordon; a worker for an image | 5 s |
| `down` and `up` | 75 s in which no actor finishes |
| The removal of a store node | Its replicas' being elsewhere, or the caller. It has no limit, as that takes as long as the copying. |
| A place for a large listing | The tenant's other listings, or the caller |
| Statuses and heads for `ls` | 2 s |
| A followed log or a held command, through a suspension | The actor's return or removal, or the caller |

## A gateway

| Wait | What ends it |
|---|---|
| An actor that does not run; a stream's next instance | 2 minutes |
| News of an unknown route; a port that does not listen; a worker | 10 s; 5 s; 5 s |
| An upload after an early reply | 1 s, 30 s or 10 minutes without progress, by its kind |
| An idle connection to an actor | 1.5 s |
| Open connections at a stop, also at an egress node | 5 minutes |
