# Patches

## Problem

A page is the unit of tracking, so a program that scatters small updates sends 4 KiB for each. We stopped three ordinary programs twice, 5 s apart,
and compressed their changed pages whole and as the XOR with the earlier page:

| Program | Memory | Changed | Whole | XOR |
|---|---|---|---|---|
| SQLite in memory, single-row updates | 80 MiB | 37 MiB | 19.9 MiB | 0.6 MiB |
| Python, updates to a large dict | 165 MiB | 101 MiB | 9.8 MiB | 0.8 MiB |
| Node, short-lived objects in a large Map | 120 MiB | 99 MiB | 18.1 MiB | 15.6 MiB |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| XOR with the previous version | It needs the old page: a second copy of the actor on the worker, or a read from the store for each write |
| A chain of deltas | Each link is another read in a restore |
| A patch field in each extent | A new layer format, and every piece of code on extents would have to know it |
| One patch on the last whole version, found by hashes of 256-byte parts, in a space of its own | Kept. Index, compaction, collection and warm copies needed no change |

A part's hash has 64 bits, so a changed part is missed once in 2⁶⁴. Each patch carries a checksum of the whole page, which would turn that into an error.

## Result

kB uploaded for each generation of 5 s, compaction included, over generations 60 to 120. One run each on an 8-core machine with bandwidth to spare,
`ddd961b` against `49ffbb7` with patches always on. The agents have 200 MiB of memory and of files.

| Program | Whole pages | Patches | Memory for hashes (MB) |
|---|---|---|---|
| SQLite in memory: 500,000 rows, up to 500 updates a second | 11,605 | 4,686 | 2.4 |
| Python: a dict of a million floats, up to 2,000 updates a second | 11,486 | 5,712 | 3.8 |
| Node: a Map of 500,000 objects, up to 5,000 replaced a second | 10,947 | 10,476 | 1.8 |
| Typical agents, mean of six | 2,666 | 2,392 | 12.0 |
| Idle agents, mean of six | 63 | 38 | 0.5 |

We had hoped for the 12 to 30 times of the first table. That is the cost of one step. With a bounded chain, a patch repeats the earlier ones' parts and every few steps
the page goes whole, which leaves 2 to 2.5 times. The agents gain only where a chunk ends inside a page.

A tenth of the bytes is not worth 6% of an agent's memory. So a space now keeps its hashes only while patches save a quarter, or a twelfth when bandwidth is short,
and a volume gets 2 MiB of them at most.

Restores pay for it. `BenchmarkScattered` changes one byte in a tenth of the pages of 128 MiB, 100 times (4 cores of a shared machine, the store in memory):

| | Whole pages | Patches |
|---|---|---|
| Sent for each generation | 8.8 MB | 3.3 MB |
| Loading all | 30 ms, 82 requests | 71 ms, 586 requests |
| One fault | 42 pages in 1 request | 27 pages in 18 requests, 16 at a time |

## Upgrades

An old worker cannot restore a generation with patches. Marking such heads, as we do for images, would strand an actor whose only upgraded worker dies.
So the leader tells workers the lowest level of all that are listed, and they begin to patch when that is 2. Workers repeat it to the next leader, so it never falls.
