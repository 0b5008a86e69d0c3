# Cutting files: ext4 on a loop device over FUSE

The design's experiment chose the stack. This page is about what it took to keep pauses short under any
writer. The figures come from the benchmarks in `internal/volume`, on Linux 7.3 and a 32-core machine
that was shared, with a load average between 6 and 270. Compare them loosely.

## Result

A cut every 2 s, median/worst of 10, in ms. The pause is the volume's part alone. The gap is the
writer's longest step in each round, so it includes throttling. Prepare runs while the actor does.

| Writer | MiB/s | Pause | Gap | Prepare |
|---|---|---|---|---|
| append | 5 | 0.5/1.2 | 0.8/3.0 | 13/28 |
| append | 296 | 1.6/3.4 | 9/22 | 1,011/2,138 |
| append, flat out | 1,067 | 3.8/9.1 | 12/123 | 2,480/9,490 |
| 8 KiB files, flat out | 164 | 5.6/16 | 16/28 | 320/706 |
| random pages of a 512 MiB mapping | 5 | 0.5/4.3 | 0.7/5.2 | 146/164 |
| the same | 30 | 0.5/2.2 | 1.5/3.7 | 635/785 |
| the same | 288 | 6.7/14 | 21/29 | 6,681/10,140 |

One gap in ten passed 100 ms under the flat-out writer. The likely cause is that the kernel's throttle
sleeps in steps of up to 200 ms while much is dirty. For the hottest writers Prepare takes seconds, which
lengthens the time between cuts.

File work, median of 3, in ms. The host's file system is mounted with `discard`, which explains its `rm`.

| | untar Go's source | git add | grep | write 1 GiB | 2,000 synced writes | rm |
|---|---|---|---|---|---|---|
| host | 493 | 3,064 | 210 | 486 | 890 | 4,772 |
| volume | 490 | 2,960 | 193 | 647 | 631 | 679 |
| volume with `-o discard` | 534 | 3,108 | 202 | 671 | 741 | 4,639 |

Bulk writes take 1.33 times as long as on the host, and miss the aim of 1.2. Opening a volume takes 17 ms
new and 12 ms from a local base, with the test binary as the server. The first cut of a new 16 GiB volume
is under 100 KiB, and an idle volume's is empty.

## Large folios

Recent kernels cache ext4 files in folios of up to 2 MiB, and one byte written to a mapping dirties the
whole folio. We had not expected that. The only switch we found is the `encrypt` feature, so volumes have
it, and the filter keeps actors from using it. `TestMappedWritesAreInTheCut` fails if a kernel stops
honouring that.

| Median, ms | Large folios | Single pages |
|---|---|---|
| Pause, random mapped writes at 30 MiB/s | 272 | 0.5 |
| Gap, appending flat out | 309 | 10 |
| Write 1 GiB (the host in the same run) | 197 (234) | 647 (486) |

## Slowing a writer

Prepare flushes while the flushes shrink, so most actors are never slowed. For the rest, under random
mapped writes at 300 MiB/s (median/worst of 6, ms):

| Option | Cores | Pause | Gap |
|---|---|---|---|
| No limit | 32 | 407/485 | 406/485 |
| An 8 MiB dirty limit at once | 2 | 15/27 | 269/454 |
| A limit that falls by two thirds of what is flushed, to 4 MiB | 2 | 7/9 | 20/21 |

The sudden limit only moved the stall out of the pause: a writer sleeps until the backlog is under it.

## Freed blocks

Without a journal, `-o discard` discards inside each `unlink`, and `rm` took seven times as long. Prepare
runs `FITRIM` instead, which visits only groups where something was freed. Free runs under 64 KiB stay in
the snapshot. A run cannot be allocated while it is trimmed, so a volume with less than two groups free is
not trimmed. Reading the bitmaps in the server was only reasoned about: a mistake there would lose data.

## The block server

- A block has two slots in a sparse file. The first write to a block of the open cut takes the other slot,
  so nothing is copied, marking a cut takes constant time, and the worker reads the cut from the file.
  Copying before a write was only reasoned about; it puts a read from the disk into the write path.
- The file is written through the page cache, since direct I/O would put the host disk's latency into the
  pause (not measured). The cache is [dropped once the volume is calm](one-disk.md), and
  the server's own memory then falls from 51 to 14 MiB.
- Any error ends the server, so there is one kind of failure and a new worker sees it too.
- The server has a mount namespace without its own volume. Otherwise, when a node is killed, its exit could
  be what unmounts the volume, and wait for itself. This was reasoned from the kernel's order of exit.

## Deleted files

`debugfs` links each deleted inode that the engine lists before the mount, and frees deleted directories.
The image then passes `e2fsck` with nothing leaked. An inode that was deleted, in use and not listed
[is freed by `e2fsck`](bugs/E13-leaked-inodes.md).

## Every way in

A cut holds what has reached the device once all threads have stopped and `syncfs` has returned. These are the ways in which the kernel can change an actor's files:

| Way | Why the cut has it |
|---|---|
| `write`, `splice`, `copy_file_range`, truncation, `fallocate`, an overlay's copy-up | Done or undone when the thread stops. The upper layers are on the volume. |
| A shared mapping, also by futexes and a thread's exit | The flush write-protects the page, so the next store dirties it again. |
| Direct I/O from a buffer | Synchronous, as native AIO and io_uring are unavailable. |
| A pinned page of a shared mapping: direct I/O into it, `process_vm_writev`, `/proc/PID/mem` | The kernel dirties the page when it lets go, before the call returns. `TestBusyPrograms/busy_pinned_writes` tries all three. |
| A core dump | Its thread cannot stop until it is done, so the cut waits or fails. |
| The last close of a deleted file by a kernel thread, as when the socket collector drops it | It can overlap the flush, which [corrupted generations](bugs/cut-1-late-close.md). The mark is repeated until a flush after it finds nothing. |
| Lazy inode tables, access times, lazy times | Switched off at the mount. |
| Swap, quotas, process accounting, loop devices, encryption | They need privileges that the actor lacks, or the filter refuses them. |
| Pages that `splice` or `sendfile` has put in a pipe or socket | They are only read. The cut copies them, so after a restore a later write to the file no longer shows there. |

After an error ext4 writes nothing, yet `syncfs` succeeds, so every cut reads its count of errors.
