# A block server that only serves blocks

## Problem

On a reference worker 76 block servers held over half of 5.5 GB resident. Each had its own client of the store, with TLS, and read the whole index of its generation again.
A profile of 20 small restores at once showed 230 ms of processor time for each. The store's client took 22% of that, garbage collection 19%, page faults 13% and initializing
packages 6%, much of it in those new processes. And every cut, even of an idle volume, woke the server three times.

## Options

| Option | Verdict |
|---|---|
| One server for all of a worker's volumes | Only reasoned about. It saves most, but one failure would end every volume, and ending the server is how a volume is aborted. |
| The worker writes fetched blocks into the server's file | Only reasoned about: a slow fetch could land on a slot that has been written since. |
| **The worker supplies blocks over a socket** | Chosen. It costs two more copies of each block. |

The worker has the generation open and its connections warm, and its limits now cover all that a node fetches. The server holds no credentials, and starts before the other packages are initialized.
It speaks the old wire format by hand, since `net/rpc` would bring an HTTP server's initialization back.

A miss now waits while the worker restarts. One case needed care: a worker's thread that waits for a block of metadata cannot be killed, so no successor could ever start and supply it.
The server sees that in `/proc` and ends its volume, at once if that was never cut.

## Cuts

The server counts writes in a page that it shares with the worker. If a flush leaves the count as at the last commit, the cut is empty and no process wakes. The device's own statistics were
rejected, since a host can switch them off. A small cut gets its layout with its mark, and tells of its commit with the next mark, so it costs one request in place of three. If that request is lost,
the next cut holds the same blocks again. Trims run when a megabyte may have been freed, and otherwise every 30 s while there are writes.

## The order of fetching

The server notes the first 128 small requests after it starts, which is what a mount and a restore read one after another, and the 1,792 half-megabytes that were last used. Every 10 s they go into the
generation. A restore fetches the first list at once, and loads in the order of the second. Reads that hit the page cache are not seen. We have not measured a gain from this order: the
benchmark's agents read all their files at random.

## Memory

24 small actors on one worker of a local cluster, 45 s after their start. MiB for each actor, one run:

| Build | Block server, resident | The same, proportional | The worker's growth | Resident in all |
|---|---|---|---|---|
| 5cecbc3 | 42.2 | 9.4 | 4.7 | 46.9 |
| Now | 10.8 | 8.1 | 5.0 | 15.8 |

Nearly all of the fall is the program's own pages, which all servers share and which a resting one now unmaps. The host gains only what the proportional column shows. For restored volumes that was
9.2 before and 5.6 now, in a run of twelve. Unmapping after the first burst left 17.6 resident, since the collector reads the program's tables again.

A server that was cut now and then never counted as resting, and held 38 to 40 MB, most of it the program again. It now unmaps at each eviction, and asks for small pages there.
