# Rejoining the store with an empty or old disk

Raft assumes that a replica remembers its votes and its log. Say A and B commit a write while C is down. A dies, and B
returns empty. If B may vote, it elects C and the write is lost. `TestWipedNodeDoesNotElectOneThatIsBehind` is that story.

## An empty disk

| Option | Status | Why not, or why |
|---|---|---|
| Keep the Raft ID, and hold back votes until caught up | Reasoned only | Leaders still believe what the old disk acknowledged, and the safe moment to vote again is hard to prove. |
| An operator removes and adds the node | Reasoned only | Safe, but the store must repair itself. |
| A new ID for each disk, and for each replica on it | Built | A newcomer has nothing to forget. Ordinary membership changes do the rest, and also serve adding and removing nodes. |

An empty node cannot tell a new store from its own amnesia. So a store is founded only if every founder says that it
is empty, and only the IDs in that first roster start with replicas. A wiped founder has another ID.

Our first order was: add the new replica, give it a vote, remove the old. Between the last two steps a group has four
voters, one of them gone for good. A second wipe of the same node then leaves two of four, and no quorum ever again. We saw
this by reasoning; a test that wipes one node every 0.8 to 2.2 s then stopped the store. Now the old replica goes first,
which costs nothing, since it could not vote anyway.

A wiped node with 512 MiB in 544 objects was ready after 2.9 s (mean of 2, on a shared machine with a load average near
100, before that change of order). One second of that is the wait for a node to be steady before it is given replicas.

## An old disk

A disk that was restored from a copy has a valid ID and has forgotten just as much.

| Option | Status | Why not, or why |
|---|---|---|
| A new ID at every start | Reasoned only | A restart of all nodes would leave no quorum. |
| Peers remember a count of starts | Reasoned only | It misses a copy taken during the last run. |
| Peers remember a count of syncs | Built | It travels with every batch of messages, so whoever relied on a promise has seen the count that covers it. |

A node whose run begins below a count that a peer has seen is refused. It sets its metadata aside, takes a new ID, and keeps
its blobs, which can be verified. This also caught what we had not planned for: flipped bits in Pebble's newest write-ahead log
opened without an error, and only a peer's count showed the loss.

Peers save their counts once a second, so a crash forgets the last second. If no peer that knows better is up, an old disk
looks like an ordinary restart; waiting for all peers would stop the store whenever one is down.

If all nodes set their metadata aside, they would all look empty, found a new store and collect every blob. So a node with
metadata set aside bars founding.
