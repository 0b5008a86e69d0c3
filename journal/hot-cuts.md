# What a cut costs a hot actor

**Problem.** An actor with 1 GiB that rewrites 300 MiB a second lost 10 to 53% of its time to a cut every 5 s. Its pages went through the disk, more slowly than it dirtied them, so the brake came on.
And its first write to each page after a cut was a fault of 1.3 µs, 200,000 times a cut. The aim was 6% on any disk, and 10% flat out.

Unless they say otherwise, figures are from four cores of a shared virtual machine (AMD EPYC) at a load of 20 to 60, where a slowdown is good to about five points. Counts and times of cuts are better.

## The floor

The actor must be stopped once, for about 5 ms, and must take a fault for each page that it writes while the first round copies. At 77,000 pages a second that is a tenth of the round's time.
Four cores copy 1 GiB in 0.15 to 0.18 s here. So a cut costs at least 20 ms, which is 0.7% at one every 3 s.

## What was built

| Change | Commit | Its own effect |
|---|---|---|
| One buffer for a worker's stages, and reads straight into it | 38755570 | `BenchmarkCut`: a hot cut from 707 to 313 ms, and one flat out from 3.1 to 0.7 s, on a disk that took about 1 GB/s. It was timed together with the next row, which only adds to a cut's time |
| Hot regions stay unprotected | 38755570 | 15,000 faults for each cut of the hot agent, at one every 3 s, in which it writes 200,000 pages. A cut reads 1,022 MiB in place of 770 |
| `process_vm_readv` | 38755570 | The first round from 236 to 182 ms. `/proc/pid/mem` takes the address space's lock and a bounce buffer for every page |
| Regions of 32 MiB in a busy space, and no twin for it | 08885717 | A hot cut from 297 to 202 ms, and at 1,000 MiB/s from 430 to 284 |

**The buffer.** A stage may hold seven eighths of what the others leave, which is how network switches share one. So no list of hot actors is needed, and a small stage always finds room.
A hot cut waits up to 3 s for room before it protects anything, since waiting costs the actor nothing. A round that cannot fit takes less the larger it is, to leave memory for the last rounds.
The old allowance kept a small host safe by accident, so the buffer now also stays under half of what the host has available.

**Open regions.** Unprotecting can only make more pages count as written, so it cannot lose one. The first prototype never closed a region again: all that is open looks written.
Eight pages of each now stay protected, other ones at each cut. They also keep the scheduler's estimate of dirty bytes near the truth. Memory that is filled for the first time is not opened.

**The quick read** had been [rejected](holding-a-cut.md#wrong-guesses), as pinning a page ends its sharing with a fork. A round now asks `pagemap` whether a batch is exclusive, which takes a sixth of the read's time.
A pause needs only to see that no other process has the same lineage. The call goes by pid, so a batch counts only if that pid has the same address space afterwards.

## Results

`BenchmarkCut`, a cut every 5 s, with no encoding:

| Program | Before: slowdown, pause | After |
|---|---|---|
| 300 MiB/s | 6%, 6 ms, on that quick disk | -2, 2, 8 and 4% in four runs of the steps above; 4.5 ms |
| 1,000 MiB/s | not run | 10% before the last row, and 5% with it; 11 ms |
| Nothing but `memset` of random pages | 46%, 69 ms | 5 to 25% in four runs; 24 to 75 ms |

The last program hardly runs while its pages are protected, so it loses about the cut's whole time, 0.55 s. That is 11% at 5 s, and is not within the aim.

The hot C agent on a cluster, cut every 3 s for its follower, was stopped for 0.5% of its time and spent 0.9% in faults. Its own passes over memory took 4 points more of its profile, probably because copying empties the caches.
It also waited for a processor for 9% of the time, as both workers, the stores and the controllers shared its four cores at a higher priority. `stet bench` read 20% there.

On 16 cores of a quiet machine with 32, whose disk took 1.6 GB/s, the two builds ran in turn: `stet bench --workloads c --paces hot --files 200MiB --windows 3 --workers 2`. Another benchmark had the other cores.

| | 235eed42 | f396364f |
|---|---|---|
| Slowdown, % | 6.2, 5.2, 10.8 | 1.6, -5.0 |
| The longest gap that it saw in 5 s, median, ms | 21, 16, 14 | 6.5, 6.1 |
| A requested checkpoint, s, of one to four | 4.1, 2.9, 0.8 | 1.3, 0.6 |
| Extra memory at peak, % | 37, 31, 33 | 130, 130 |

The -5 shows how good a single control is. A third run of f396364f failed before its control had given a figure, and its message was not kept. That build also has the follower's cuts and other changes of the same days. No slow disk was tried; a test shows that the cut uses none.

## Wrong guesses

- **Huge pages make the buffer quicker.** The first cut rose from 1.1 to 3.1 s. This machine hands free huge pages back to its host, and 768 MiB of them took 780 to 1,330 ms to fill on four cores, against 120 to 220 ms in small pages.
  The buffer asks for none now, and keeps idle memory for 30 s in place of 10. That cut then took 0.3 to 1.7 s, and once 4.4.
- **Pinning leaves no trace.** It sets a flag of the address space for good, so the next cut asks the process for its settings once more. In a process that can map nothing, that splits scratch memory off the stack,
  and the tests' cross-check took the stack's new address in the kernel for a change. It now allows for that.
- **Sentinels are free.** One in each 512 KiB made 2,048 calls a GiB, each with a flush of the running actor's TLB. That took 100 ms of each cut.
- **A twin is the best end for rounds that stall.** Its fork took 70 ms, and protects every page again.

## Only reasoned about

| Option | Why not |
|---|---|
| Compress in the first round | It halves the buffer. But encoding takes three times as long as reading, so the round would cause four times the faults, and a tenth of its pages would be stale and sent twice. Bytes are scarcer than 0.5 GiB of memory |
| Upload the first round while the next ones run | The same stale pages, for at most the cut's share of a checkpoint's time, which is a sixth |

## A requested checkpoint

512 MiB of random bytes, rewritten at 150 MiB/s for a second, with three copies synced to one disk. The shared disk took 230 to 250 MB/s from `dd`.

| | Before | After |
|---|---|---|
| Until acknowledged, s | 1.04, 1.08, 1.16 | 0.65, 0.76, 0.90 |
| Of that, the cut | 0.21 to 0.23 | 0.11 to 0.16 |
| The first save | 2.79 | 2.32 |
| `dd conv=fsync` of all 512 MiB, which no full dump can beat | 2.2 to 2.3 | |

The stores used 70% of the processor time. At full size, 1 GiB and 300 MiB/s, three runs in turn on a quiet machine with 32 cores:

| Seconds | 235eed42 | 45292169 |
|---|---|---|
| Until acknowledged | 1.55, 1.15, 1.21 | 0.59, 0.62, 0.61 |
| Of that, the cut | 0.37 to 0.53 | 0.12 to 0.13 |
| The first save | 3.4, 2.7, 3.0 | 1.7, 1.8, 2.0 |
| `dd conv=fsync` of 1 GiB of zeros | 0.47, 0.62, 0.69 | 0.54, 0.56, 0.69 |

Its three copies of 305 MB reach the disk at 2.1 GB/s, which is the disk's limit. CRIU itself was not run: Debian 12's 3.17 does not start on this kernel.

## Attempt to break it, by a model that had not written it

**One actor could hold the buffer for good.** A stage keeps its pages until a commit. An actor of 400 MiB that could not be saved therefore kept most of a buffer of 512, and each cut of a hot neighbour waited 3 s for room, and then spilled.
The neighbour's requested checkpoints went from 0.1 to 0.6 s to 5.0 to 5.7; with 235eed42 they stayed under 1. After a second failure in a row, or the first where no retry is coming, a stage is now evicted to disk, and they take 0.14 to 0.21 s.
To shed its pages instead would lose the progress that later attempts build on, so that is done only if the disk refuses them. To evict at the first failure would charge each passing obstacle a write of the whole cut. Both were only reasoned about.
`TestAnActorThatCannotBeSavedLeavesTheBufferToItsNeighbours` fails without the fix. An upload that hangs still holds its room until it fails. A neighbour that wrote far more than the worker's `bandwidth` caused no wait in one run.

**What held.** Two programs of about 250 MiB checked every page against its version, with buffers of 300 and 128 MiB. They were hot for three quarters of the time, and used fork, exec, `mremap`, `mprotect`, `MADV_DONTNEED`,
holes in shared memory, a memfd, direct reads into mappings, and mapped files of a tmpfs. In the second run they also could not be saved now and then.
Ten minutes had 17 kills of workers, 8 restarts, 10 outages of the store, and moves, forks, rollbacks and suspensions. No page or block was wrong after any of their 31 restores, and `fsck` found all whole.
The count of the kernel's work items was read, and met only in this way. No host without the tracepoint was tried.

**Changed tests.** A family's first stage no longer spilled; it is now evicted. The cross-check now passes a stack's new address only if the memo does not use it.
Each of the six agents noticed one stale page of memory, and one of a file. The shell agent's sum could not show two pages that had changed places, and now can.

## The buffer after a first save

A typical agent's extra memory had risen from 15% to between 28 and 114. Its first save goes through the buffer, which then kept those pages for a minute. Only hot cuts need that much again.
So idle memory now lives for 6 s, and goes within 12, unless a hot cut has asked for room in the last 30 s (9f237c75). Where one has, nothing changes.

With a typical C agent of 1 GiB, the worker's processes held 715 to 741 MiB for 10 s after its filling, and 174 to 226 from 12 s on, in one run. 235eed42 had about 215 at 15 s, in three.
Three other runs of the new build still had 600 to 900 at 15 s, against 770 and 1,300 before. We wrongly took it that their first saves had ended later: a quiet machine still read 54 and 96% after 20 s and more.
By reading, one open region in a cut that had filled a GiB made the next cut ask for a GiB, and so count as hot. That request now counts only rewritten pages. It has no test.
The memory then went within 12 s in two runs of two, and `stet bench --workloads c --paces typical --files 200MiB --windows 2` read 9.0 and 8.7%, in two runs side by side on four cores.

**The first save itself still takes as much memory as it stages.** To hold it to the old allowance would send it through the disk again, and it took 3.0 s then, against 1.8.
