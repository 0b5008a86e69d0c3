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

## Commits beside MinIO, before version 3

These and the next figures are from VMs whose traffic went through tunnels on their own cores, so they compare systems and sizes, and say little of real hardware. **Bold** marks a missed target.

Four nodes of 4 cores, and real writers with collection on a fifth: `fleet --clients 300 --history 30 load DIR`. Cores are those of the store's processes. Ranges are of two runs of 10 to 20 s.
MinIO (2025-01-20) ran on the same machines, with TLS and two parity blocks in four. So both outlive two lost disks, and MinIO writes two thirds as many bytes.

| | Stet | MinIO |
|---|---|---|
| Commits of 64 KiB a second | 3,560 to 3,980 | 500 to 570 |
| For each core | 740 to 800 | 73 to 83 |
| MB/s of 4 MiB packs, for each core | **65 to 80** | 64 to 76; without TLS, 73 to 89 |
| p99 at 70% of the most commits | **106 to 326 ms** | |
| The same while a node freezes: p99, and the longest | 461 to 549 ms, and 720 to 1,003 | |

With disks of 2 GiB that eight actors kept full, the small actors stayed under 1 s old. After something else had filled the disks for 25 s, all were saved within 3 s of there being room.
[Figures of large fleets](fleet-figures.md#commits-of-150000-actors-emulated) has the figures for 2,000 workers. `fleet load bin/stet NEW_DIR` measures three nodes on one machine.

## Plain S3 requests beside MinIO

These were measured on version 2. The nodes had 2 cores, and each three of them had a client VM of 4 cores.

Three nodes, over TLS, as the range of four sets of machines. MinIO (2025-01-20) had a drive on each node and its default parity, so it also
outlives one lost disk, but writes half as many bytes, and nothing is left after two.

| Load | Stet | p99, ms | MinIO | p99, ms |
|---|---|---|---|---|
| Swap 4 KiB, 1 client, median ms | 4.8 to 5.7 | 7 to 9 | 14 to 18 | 20 to 28 |
| Swap 4 KiB, 128 clients, a second | 4,400 to 6,000 | 45 to 66 | 540 to 760 | 460 to 570 |
| Put 256 KiB, 1 client, median ms | 14 to 23 | 19 to 51 | 17 to 20 | 31 to 44 |
| Put 256 KiB, 32 clients, MB/s | 79 to 104 | 200 to 330 | 59 to 71 | 660 to 910 |
| Put 16 MiB, 8 clients, MB/s | 146 to 197 | 1,080 to 1,330 | 228 to 286 | 720 to 1,040 |
| Read 64 KiB ranges, 32 clients, MB/s | 212 to 267 | 21 to 27 | 23 to 29 | 250 to 380 |
| Read 1 MiB ranges, MB/s | 391 to 538 | 280 to 440 | 170 to 263 | 340 to 490 |
| Read 4 MiB ranges, MB/s | 328 to 532 | 690 to 1,070 | 325 to 421 | 670 to 1,060 |

Stet's reads came from the page cache. The raw disks took synced writes of 16 MiB at 286 to 493 MB/s, and of 4 KiB in 0.5 to 1.0 ms.

An idle node took 36 MiB, as one of three on loopback.

## Moved from the manual

Build `fleet` from `test/fleet`. `fleet load bin/stet NEW_DIR` measures commits on three local nodes. Given a cluster's `STET_DIR`, it also runs on other machines.

```sh
go test ./internal/store -run '^$' -bench Load                      # STORE_NODES=6, or STORE_CONFIG for another service
go test ./internal/store -run '^$' -bench 'Stall|Rebuild|Idle' -benchtime 7x
```

```sh
test/fleet/with-store.sh bin/stet 12 'fleet ready $STET_DIR
  fleet --clients 24 --pack 4096 packs $STET_DIR
  fleet --pack 4096 --keep 0 --count 10 --record acks packs $STET_DIR
  kill -9 $(cat $STET_DIR/store-5.pid); fleet repair $STET_DIR store-5; fleet verify $STET_DIR acks'
```

`test/fleet/idle-store.sh bin/stet NODES [FOUNDERS]` measures idle nodes.

Of the 53 cases in ceph/s3-tests (its commit 8f0ae7b) on conditions and ranges, 28 pass. The rest need copying,
versioning, or deletion by size or time.

- Rebuilding a shard reads four or six times its size over the network. By arithmetic, a node with 4.9 TB needs 2 minutes of its sources' whole links of 25 Gbit/s, and several times that in a busy store. Where repair fills the links, [commits wait behind it](bugs/redundancy-returns-slowly.md).

| Service | Result |
|---|---|
| SeaweedFS 4.18, one process, plain HTTP | `make test-seaweedfs` passes. Of 16 writers' racing swaps, no two won together. Hot, typical and idle actors go on from their followers' cuts after their host's death, and from their checkpoints after their zone's. |
| SeaweedFS 4.09 | Refused by the probe: two racing swaps both win. |
| MinIO 2025-01-20, one process | Refused by the probe: it accepts a put with `If-Match` on a key that does not exist. |
| Ceph's gateway 16.2.15, one OSD in memory | The probe passes, and each of 800 races of six swaps had one winner. Losers may get another error first, and 412 when they repeat. It refuses every quoted `If-Match`, so Stet sends no quotes. With versioning, the probe refuses it. No actor was run on it. |

While one of six MinIO nodes (2025-01-20) was frozen, the others held every put for 15 to 40 s, also those of `curl`. No actor is saved meanwhile.
