# Making the store grow with its nodes

## The problem

From 3 nodes to 23, [throughput grew](fleet-drain.md) by 67% of linear, against a target of 80%. That run had fewer clients for each node
in the large store, and compared different machines.

## Method

24 store VMs of 2 cores and 8 client VMs of 4 ran `fleet load`. As **linear** we took the same machines as eight separate stores of three,
each with one client machine, all at once. So fast and slow machines count alike on both sides. A commit is a pack and a swap of 4 KiB. Each client machine kept
192 commits of 64 KiB in flight for 12 s, then 12 of 4 MiB for 8 s. None failed. Traffic went through tunnels and the disk through a loop device, both
on the VMs' own cores: the store's process had 0.6 of the 1.5 cores that were busy.

| Build | 64 KiB, commits a second: 8 × 3 | 24 | Of linear | 4 MiB, MB/s: 8 × 3 | 24 | Of linear |
|---|---|---|---|---|---|---|
| ddd961b | 4,689 | 3,257 | 69% | 1,343 | 1,032 | 77% |
| Clients route by key (533e775) | 4,630 | 4,227 | 91% | 1,313 | 1,282 | 98% |
| And blobs stream (6fe2016), two runs | 4,978 and 4,772 | 4,625 and 4,594 | 95% | 1,473 and 1,469 | 1,317 and 1,379 | 92% |
| The same, grown from 3 nodes to 24 | | 4,291 | 88% | | 1,361 | 93% |

Streaming does not touch packs of 64 KiB, so the 5 to 9% between the second row and the third is the noise of these machines.

## The cause

On three nodes, whichever node is asked holds the key. It sends two copies and proposes to its own replica. On 24, seven requests in eight
reached a node that held nothing. That node sent three copies, and forwarded the pack's commit and the swap.

| Option | Verdict |
|---|---|
| Each answer names the node's groups, and the client picks among those that hold a key | Built. It needs no addresses, no call of its own, and nothing from other S3 services. A stale hint costs one forward. |
| Redirect to a holder | Reasoned only. The body is on its way by then, and a signature covers the host. |
| Always ask the leader | Reasoned only. It saves one message, but a slow node could shed nothing. The leader now wins only a tie. |
| More groups | Reasoned only. We had suspected too few, but 24 groups on 24 nodes give each three replicas, and the nodes were 70 to 79% busy alike. A listing asks every group, and heartbeats grow with them. A store with more than 24 founders now gets one group for each. |
| Batch the syncs of directories | Reasoned only, from a profile: they took under 4% of the process. One sync already serves all groups' logs. |

A grown store does less well than one founded at its size, probably because founders fall into eight fixed triples, whose messages share batches.

## Streaming

A node used to read a whole blob before it sent a copy. It now passes on each 256 KiB as it comes, from the same buffer. Three nodes gained 12% on packs of 4 MiB
and their median fell from 304 to 255 ms. The last block is held back until the body's checksums hold, so a bad upload never completes a copy.

## Hedged reads

A new process, such as a restore's block server, knows of no dead node. With one of three nodes paused, 30 new clients each read 64 KiB, on loopback:

| | Median | Slowest |
|---|---|---|
| Retry after a timeout | 3 ms | 1,521 ms; seven took over 1.5 s |
| A second request after 20 ms without an answer | 4 ms | 29 ms |

The race is for the answer's first byte, so the loser needs no buffer. A server that stalls in mid-body is still left to the timeout.
A client sends 16 second requests a second at most. Writes are not hedged: a second copy of a swap would be refused by the first.
