# Replicating the store: data follows its Raft group

The store takes two loads at once: swaps of small heads and leases, which must never stall for long, and packs of up
to 16 MiB. The figures are from `internal/store`'s benchmarks on a shared 32-core VM with a load average of 50 to 330;
[the store's page](../docs/store.md) has the full table.

## Where data goes

| Option | Status | Why not, or why |
|---|---|---|
| In the Raft log | Reasoned only | Every byte is written twice, and a pack delays the leases behind it. |
| On any three nodes, listed in the metadata | Reasoned only | A third copy is possible while a node is down. But repair, rebalancing and collection each need a global view, and each move is a commit. |
| On the nodes of the object's group | Built | A node compares its own directory with its own catalog. That one audit is repair, rebalancing and collection. |

The price is two copies while a node is down, even in a large store, until the node returns or 10 minutes pass.
A put names the replicas that synced each blob, and the group refuses it unless two of them still belong. Without
that, a group that moved during a slow upload could commit data that its old nodes had deleted.

## Zones

A group takes one node from each of three zones, and load is evened out only within that rule. With fewer zones it takes two from one, since a third
copy in the same zone is worth more than none. We reasoned about holding a dead zone's replicas back until it returns; that would save copying
everything once, but leave two copies for as long as the outage lasts. Founders each compute the first placement, so one without zones is still that of the first release.

## Once, however often it is proposed

A node that hears nothing asks another replica. If both proposals applied, the second would answer 412 to a write
that landed. Each command has a ticket, and a group keeps the results that the proposer still waits for. We also
reasoned about tying a command to a Raft term, which needs no table, but leaves the outcome unknown whenever the
replica that was asked dies.

With the table switched off, the porcupine test still passed: its faults rarely make two copies of a proposal commit.
A test that hangs all disks for 2.5 s now forces them, and fails without the table. Three other planted bugs were caught
by the tests as they stood: no log sync, no data sync, and reads that skip the leader.

## Orphans

Deleting an unreferenced file after a grace period races with a slow commit. So a file goes only once the log says that
it can never be committed. At first the only such statement was a fence, proposed after 15 minutes. A test then showed
that a node that caught up by snapshot kept every deleted blob that long. Now each command also says which of its
proposer's blobs are settled, and the fence is left for nodes that have gone quiet.

## Raft and the disk

Packs and logs share a disk, so a sync can outlast an election timeout. Raft therefore runs with asynchronous storage:
heartbeats never wait for a sync, and one goroutine syncs for all groups. With one node's disk hung, the others keep serving.

| Transport for Raft's messages | An idle node, share of a core |
|---|---|
| One HTTP call for each batch | 5.3 to 6.0% |
| One streamed call for each peer, renewed every 3 s | 2.9 to 3.2% |

We had guessed 1% for the first. Yielding before each batch, to make batches larger, changed nothing measurable (2.9%).
Stopping the heartbeats of idle groups was only reasoned about; it needs another way to notice a dead leader.

A tick of 80 ms gives elections after 0.48 to 0.88 s. Over 9 kills, the longest write took 0.88 s; over 4 earlier ones, 1.5 s.

## Wrong guesses

- Audits first rested for 500 times their own duration. That included waiting for a commit, so on a busy machine
  collection stopped for over a minute. They now rest by the number of files.
- Pebble's file interface may modify the buffer that it is given. The race detector caught us sharing it with the peers' uploads.
- We expected the busiest node's cost for a request to fall to a third from 3 nodes to 9. It fell to 0.6 for writes
  and 0.8 for reads. Forwarding was [the cause](store-scaling.md).
