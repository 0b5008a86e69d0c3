# What actors and tenants share, and its bounds

From reading the code. Paths are under `internal/`. "Fair" means package `base/fair`: an owner gets a place only while it has fewer than are free, so one can have half. A sixteenth more is kept for tenants that have few.
F is the process's limit on open files, 524,288 in the packaged units, and M its memory. [The last table](#without-a-share) has what is bounded only as a whole, or not at all.

## A worker

| Resource | Bound | Past it | Enforced in |
|---|---|---|---|
| An actor's memory, tasks and disk | `--memory`, 4,096, `--disk` | Its own calls fail, or its process is killed | `host/cgroup`, `host/volume` |
| The disk, among actors' volumes | What is free, less a reserve; the largest give way | `ENOSPC` | `node/actor/disk.go` |
| Copies of saved files, for reading | 16, fair by tenant; on disk, the room for further actors | The call waits a minute; the copy is ended | `node/worker/browse.go`, `node/actor/disk.go` |
| Calls that read a suspended actor's saved commands | 16, fair by tenant, each with about 20 MiB | The call waits a minute | `node/worker/recall.go` |
| Warm copies | 2 minutes unused; those of suspended actors 32 GiB and a quarter of the room, fetched one at a time | Dropped | `node/actor/warm.go` |
| Copies of images | 10 minutes unused, or until the disk is short | Dropped | `node/actor/image.go` |
| Memory for staged pages | `stage-memory`; two writes of the rest at a time | Pages spill to the disk | `host/stage/budget.go` |
| Processors for cuts | A quarter. A cut of over 250 ms no longer counts | The cadence stretches | `node/sched` |
| Windows to the store | 64 MiB up and 256 MiB down. Jobs of up to 4 MiB wait for no larger one | Transfers wait, and fail after 45 s without progress | `node/sched/window.go`, `link.go` |
| The lock on forks | Taken after the gate and the token, and given back by a stop of over 50 ms. A restore holds it briefly | | `engine/fds`, `engine/fileref/scaffold.go`, `host/devnum`; see [guards-1](bugs/guards-1-one-actor-stops-all-cuts.md) |
| Descriptors and heap in a cut | F/16 processes; files by F and by the actor's memory limit | That cut is refused by name | `engine/crowd.go`, `engine/fds` |
| Starts and restores from the store | Two for each processor and at least 8, first for the tenant with the fewest. As many again, fair by tenant, for those that have two fewer than another | They wait | `node/life/places.go` |
| Loads of memory on demand | 2 busy actors | Others are loaded whole | `node/actor/demand.go` |
| Background loads | One for every 8 processors, and at least one | They wait | `node/actor/wave.go` |
| The turn to save a host file | One actor for each content, for one upload | Others wait, until their context ends | `node/actor/hostfiles.go` |
| The table of shares | Its lock is held over no system call | | `host/share/table.go` |
| Terminals | 1,024 each, and a third of its own and the free ones | `open` fails | `host/share/terminals.go` |
| The fence's table | 4,096 actors and kept links | The start fails | `node/fence/table.go` |
| Links | 65,024 | The start fails | `node/network/network.go` |
| Tracked flows | 16,384 each, and the host's table is enlarged to fit | Refused | `node/network/rules.go`, `flows.go` |
| DNS queries, and connections for them | 1,024 of each kind, fair by link; 2 s for each server | `SERVFAIL`; closed | `node/network/dns.go` |
| Attempts to connect that are being decided | 256 each | Direct | `node/network/intercept.go` |
| Relayed connections | F/4, fair by actor; 1,024 each through egress nodes | 503; direct | `node/relay/node.go`, `intercept.go` |
| Their buffers | A window of 512 KiB; 16 MiB for two of an actor's | The sender waits | `base/tunnel/stream.go`, `node/relay/gate.go` |
| Those that hold over 64 KiB and a frame for their reader | M/32 in windows and at least 2,048, fair by actor | The sender waits; with one of 3e6ac60, reset once the reader has stalled for 2 minutes | `base/tunnel/backlog.go` |
| The heap that all of a tenant's connections hold | As much as is still free, and at least 64 MiB | The largest of its largest actor are reset | `base/tunnel/ledger.go` |
| Compressors | Half the processors, in turn, each held for one frame or record and over no I/O | They wait | `snapshot/repo.go` |
| Inotify's instances and watches, timers and queued signals | The kernel counts them for the actor's own user on the host | Its own calls fail | `host/sandbox/builder.go` |
| The holder of sockets | Its lock is held over one exchange, of 2 s at most | It is replaced | `node/relay/holder.go` |
| Callers on an actor's own socket | 32 each | They wait | `node/actor/socket.go` |
| Commands | 255 running for each actor, each with 22 MiB of journal; past the fourth, only if the disk has room for that; 256 ended, with 64 MiB | Refused; the oldest are dropped | `node/command` |
| Input that waits for a command | 1 MiB and 65 messages for each stream | The caller waits | `node/worker/exec.go` |
| Output and events | 16 MiB and 1 MiB each | The oldest are dropped | `node/actor/builder.go` |
| A controller's connection | 1,000 streams, with a window that covers them all | Another is dialled | `base/rpc/server.go`, `pool.go` |
| Calls to import | 256 for each tenant, of which 4 read | Refused; they wait | `node/worker/imports.go` |
| Places to unpack | 8; 2 for a tenant; 2 for all tenants' second images | It waits, and ends one that has had 10 minutes | `node/worker/builds.go` |
| Memory and disk of an import | 256 MiB of names, a window of 128 MiB; 64 GiB, and the room for further actors less 256 MiB | Refused | `host/image`, `node/worker/imports.go` |

## A controller

| Resource | Bound | Past it | Enforced in |
|---|---|---|---|
| Connections | 3F/4, fair by host; 30 s for a header, 10 minutes idle | Closed | `control/controller/controller.go`, `base/rpc/server.go` |
| Tenants' calls | 8,192 for each GiB of M and at least 32,768, fair by tenant | `resource_exhausted` | `control/controller/crowd.go` |
| Uploads and unread streams | One in 32 of those, fair by tenant | Cut off | `control/controller/crowd.go` |
| The leader's time for open calls' tokens | Two questions a second for each token and controller | | `control/controller/recheck.go` |
| Reads of leases' records | 128, which no tenant causes; seals never queue | They wait | `control/controller/check.go` |
| The buffers of one call | A message of 4 MiB; a window of 1 MiB each way, or 128 KiB for logs | Refused; the sender waits | `base/rpc` |
| Listings of files | 80 MiB each; two large ones for a tenant | Refused; they wait | `control/controller/listings.go` |
| The term's lock, in a listing of actors | 10,000 looked at for a page | The page ends | `control/controller/describe.go` |
| The turn at a head | One caller for each actor, and then a rest | Its other callers wait | `control/controller/turns.go` |
| Remembered requests | 50,000, for an hour, each with an answer of about 2 KiB at most; 256 KiB for an admin's `Halt` and `Wake` | The oldest of the tenant with the most is dropped | `control/controller/once.go`, `ledger` |
| Measures of stored bytes | One at a time for a tenant, good for 5 s | Its callers wait | `control/controller/quotas.go` |
| Actors, their memory and stored bytes | The tenant's quota, if it has one | Refused | `control/controller/quota` |
| Tokens | 10,000, which only admins make | Refused | `control/controller/token` |

## A gateway

| Resource | Bound | Past it | Enforced in |
|---|---|---|---|
| Clients' connections | 2F/5, fair by host; 30 s for a header, 10 minutes idle | Closed | `control/gateway/crowd.go`, `base/rpc/server.go` |
| Requests and raw connections that are being served | F/4, fair by actor | 503 | `control/gateway/crowd.go` |
| Requests that wait for an actor | 40,000, fair by actor; 2 minutes | 503 | `control/gateway/proxy.go` |
| Ports towards one worker | Seven eighths of the host's range, fair by actor | 503 | `control/gateway/crowd.go`, `stream.go` |
| Idle tunnels | 1,024 for an instance, for 1.5 s | Closed | `control/gateway/line.go` |
| A connection's buffers | A window of 512 KiB each way, and 256 KiB unsent | The sender waits | `base/tunnel`, `control/gateway/listen.go` |
| Tunnels that hold over 64 KiB and a frame for their client | M/4 in windows and at least 2,048, fair by actor | As on a worker | `base/tunnel/backlog.go` |
| The heap that all of a tenant's connections hold | As on a worker | As on a worker | `base/tunnel/ledger.go` |
| Tunnels that keep over 64 KiB for their actor | M/8 in windows and at least 2,048, fair by actor | The window stays at 64 KiB | `base/tunnel/pipe.go` |
| Questions to the leader about unknown URLs | 16, for 1 s each | The request waits for the routes | `control/gateway/routes.go` |

## An egress node

| Resource | Bound | Past it | Enforced in |
|---|---|---|---|
| Connections, also those being made | 3F/8, fair by actor; 10 s to connect | The actor connects directly | `node/relay/egress.go` |
| Their buffers | 512 KiB; 8 MiB for four of an actor's | The far end waits | `node/relay/egress.go` |
| Those that hold over 64 KiB and a frame for the far end | M/4 in windows and at least 2,048, fair by actor | As on a worker | `base/tunnel/backlog.go` |
| The heap that all of a tenant's connections hold | As on a worker | As on a worker | `base/tunnel/ledger.go` |
| Connections without a worker | 5.5 s, or 2 minutes after a pause, or until their instance is known to have ended | Reset | `node/relay/conn.go` |
| Questions to controllers about those | 16 at a time, one for an instance every 4 s | They wait | `node/relay/orphans.go` |
| The table of actors | Forgotten 1 to 2 minutes after the last use | | `node/relay/egress.go` |

## Without a share

| Resource | What holds it back | Can it stop another tenant? |
|---|---|---|
| Connections' sockets, and what one takes while it is empty | Their number, which follows from F and the ports, not from M; and `tcp_mem`, for all the host's sockets. | At `tcp_mem` all connections get small buffers, and slow down. A number that fits every worker's spare memory would refuse one ordinary server's idle clients. |
| The host's pids | 4,096 for each actor | Only with a `pid_max` that is too low for that. The manual names it as a need. |
| The host's table of flows, for a worker in a network namespace | 16,384 for each actor | Only if the operator ignores the worker's warning. |
| A store node's requests and memory | 2,048 requests; 512 MiB of commits with a pack, 64 MiB of others and 512 MiB of uploads; past those it answers that it is busy (`store/s3`, `store/replicator`). Only nodes call it, within their windows. | It slows their checkpoints. Swaps of heads and leases wait for no pack. |
| Room in the store | The largest stop first; see [F3](bugs/inventory-F3-one-tenant-fills-the-store.md). | Only on another maker's store. |
| Network bandwidth, and processors without `--cpus` | The kernel's fairness. | It slows them. |
| The rate of a tenant's calls, and its followers of resting actors, which each ask the leader five times a second | The number at once. | It slows their calls. Leases are also renewed in the store, so no work is lost. |
| Streams that a gateway takes up again, if only to repeat a reset | 2 minutes for each try. They take no place while they wait. | No: tenants cannot make a worker go away. |
| Forwarded connections | They take no place: an actor leaves at most its 16,384 flows at each move. | Tenants cannot ask for moves. |
| An egress node's ports towards one far end | The kernel's range. | No: actors then connect directly. |

## The check

Someone who wrote none of the earlier fixes compared the rows with the constants and call sites in the code, and searched the tree for semaphores, channels used as slots, limits of groups and maps that grow.
That is by reading. The rows on locks that are not held (forks, shares, the holder) and on the disk rest on their cases, and all 22 of `guards`, the two of streams-6 and that of known-2 passed.
No number was wrong. What the list missed or excused is now in it, and is [fixed](bugs/guards-shares-by-tenant.md). A second reader compared their rows with the code, and found the numbers right. Tunnels to a worker of the second release take no place among the ports.

An independent tester then compared the rows on connections with the code, and the gateway's with a running one. Its bound on unsent bytes [had no effect](bugs/unsent-bytes-at-a-gateway.md), and two rows were missing. The 21 scripts among the cases of `guards` passed.

Another independent tester compared the rows that are not about connections with the constants and call sites, and searched again for semaphores, slots and places. No number was wrong, and four rows lacked a condition.
Three resources were missing, and one of them [had no bound](bugs/saved-commands-fill-a-worker.md), which a running cluster showed. The rest is by reading, and did not follow every path under the three locks.

## The greedy neighbour

The checker's story `every-neighbour` has 28 kinds. Five go on until a bound on memory or calls refuses them, and fail the run if none does. `hungry-neighbour` has those alone.
For them the story starts the controllers with a `GOMEMLIMIT` of 4 GiB and the gateway with 256 MiB, as the bounds of a large host would take tens of GB.

| Neighbour | The bound that it meets |
|---|---|
| `huge-listings` | 80 MiB for a listing, at a controller |
| `heavy-calls` | 512 uploads and unread streams, at a controller |
| `open-calls` | 16,384 calls, at a controller, which then had 1.5 GB |
| `unread-bytes` | The heap that a tenant's connections hold, at a gateway |
| `names-of-an-image` | 256 MiB of names, at a worker |

Seed 14001 passed, with 21 actors, no failover and 4,866 acknowledged checkpoints. In a first try `open-calls` was never refused: a client spreads a burst over all controllers, and each has its own bound.

No neighbour reaches a worker's or an egress node's bounds on connections' memory, `stage-memory`, the places for saved commands or those for restores. Those rest on their own tests.
