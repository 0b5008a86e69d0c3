# Request ids: a ledger for the cluster's calls, the actor's own state for the rest

## The problem

The checker saw one `move` take effect twice (seed 72). Only `Run` and `Fork` had an id, and it lived in the actor's record, so even those
could run again after the actor was removed. A client that gives up on one controller cannot recall the attempt, so a duplicate may come at any later time.

## Calls about actors and nodes

| Option | Result |
|---|---|
| The last id in the actor's record | Reasoned only. The next call overwrites it, and a removal deletes it. |
| The client sends the epoch that it expects | Reasoned only. It needs a read first, curl users must know of it, and suspend and resume can leave the epoch alone. |
| Store each answer | Not enough alone: a leader can die between the effect and the answer. |
| A mark in the transaction that stores the wish, then the answer | Built. |

With a mark and no answer, a repetition never decides again. It waits for the work and reports how things stand. A move is not a stored wish, so its
mark holds the epoch, and it is over once the actor runs in a later one. Refusals are stored too: otherwise a duplicate of a `Remove` that found nothing
would remove an actor made since. The key is a hash of the whole request, so an id that is reused for another request does no harm.

The ledger lies outside the index, so a new leader grants leases before it has read it. A checkpoint without a label is not recorded; a further cut is harmless.

## Commands and files

These are undone by a failover, and must then run again. A ledger in etcd would say "done" of work that is gone. So the ids are a tape that is saved
with the actor: it forgets a request exactly when the effect is undone, and costs no write to etcd.

That alone does not carry a script through a host's death: a write that has returned may be undone, and the script never repeats it. Hence `durable`, the default
of the packages. [sdks.md](sdks.md) has its cost.

## Limits

Emptying the controllers' disks loses the ledger. A rollback whose answer was lost, repeated after its generation has expired, reports `aborted` even if it worked.
