# Recovering the store from its last disk

## The problem

When two of a group's three disks were lost, the group stopped for good, though the third had nearly everything. Forcing Raft to go on from that copy is easy.
But the copy may lack the newest writes, and a lost write can be a takeover or a seal. The head then names an instance that was replaced, and that instance
holds exactly the tag that the head has again. It could thaw and commit beside its successor.

## Options

| Question | Option | Verdict |
|---|---|---|
| Are the two really lost? | The operator says so | Reasoned only. Two nodes that were merely cut off would go on as a second store. |
| | An empty node answers at each one's address | Built. The old disks know each other only by those addresses. |
| When may clients return? | At once, with a note to restart the workers | Reasoned only. One forgotten worker breaks fencing. |
| | The group stays closed, in its own log, until the heads are fenced | Built. An interrupted command leaves it closed. |
| Which instances survive? | None | Reasoned only. Actors run on unsaved while the store is down, so this would lose all their work since. |
| | Those that the controllers see running, at the head's epoch and generation | Built. A live lease shows that no takeover has passed them. |

Every other head in doubt moves on by a million epochs and generations, since an outside service may use the epoch as a fencing token. Its owner stays,
so the usual wait for that lease applies. All leases are sealed and waited out first: a worker that lived on the store alone may run an instance that no controller knows of.

`TestRecoverFromTheLastStoreDisk` loses a move on a running cluster. The checker has no such story, since the command may break promise 1 by design.

## What is left

A true instance whose head went back is fenced although it is the best copy. Saving it would need a full checkpoint under a head that it does not know.
An operator who starts a node under a member's name at another address, while the old one lives on behind a partition, defeats the test of addresses.
