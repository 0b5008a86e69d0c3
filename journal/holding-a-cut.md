# Holding a cut of memory

A cut must hold a gigabyte as it was at one instant, with a pause of 10 ms for a typical actor, 25 ms for a hot one
and 100 ms for any. We copy ahead while the actor runs. In the pause we copy what remains, or fork a stopped twin if
an estimate says that is quicker. The choice is made for each address space, at each cut.

All figures are from a 32-core virtual machine that other builds and tests kept busy. Its load average is given,
because it moves a pause more than anything in our code does. No run had the machine to itself.

## Copy-ahead against the twin

`go test ./internal/engine/memory -run '^$' -bench Cut -benchtime 7x` cuts a 1 GiB program every 5 s. The pause is the whole
engine's, with files and threads. Extra memory is the growth of the actor's cgroup plus the stage. Each cell is one run of
5 or 7 cuts after the first: the median, or median/worst. Where a case was run several times, the row is its least loaded run.

| Program | Method | Load | Pause, ms | First cut's pause, ms | Extra MiB | Slowdown |
|---|---|---|---|---|---|---|
| 5 MiB/s | chosen: copy | 41 | 3.6/5.4 | 2.7 | 34 | 2% |
| | twin | 135 | 54/83 | 62 | 31 | |
| 300 MiB/s | chosen: copy | 41 | 3.8/15 | 6.5 | 154 | 7% |
| | twin | 135 | 57/88 | 66 | 193 | |
| 300 MiB/s, 2 cores | chosen | 41 | 5.9/13 | 33 | 162 | 6% |
| flat out | chosen: twin | 41 | 37/74 | 32 | 350 | 16% |
| | copy | 310 | 98/302 | 1,400 | 766 | |
| flat out, 2 cores | chosen: twin | 41 | 35/46 | 25 | 666 | 40% |
| Node, 4,700 mappings | chosen: copy | 88 | 22/30 | 31 | 136 | |
| | twin | 135 | 47/99 | 2,619 | 105 | |
| JVM, 2 GiB resident | chosen: copy | 81 | 36/41 | 19 | | |
| `go build -a -p 8` | chosen | 81 | 30/58 | 50 | | |
| 256 MiB shared, 5 MiB/s | hashing | 41 | 15/19 | 16 | 26 | 3% |

At a load of 173 the JVM's worst pause was 139 ms and the build's 311 ms, so the 100 ms promise does not hold on a
machine with five times more work than cores. Slowdown is against five seconds without cuts. Under this load it is good
to a few points at best, and is left out where it was noise.

Copy-ahead wins wherever it converges. At 300 MiB/s one cut's rounds copied 720, 97, 33, 20 and 12 MiB. A flat-out writer
leaves most of its memory dirty after every round, and only the twin bounds that pause.

## Where no twin helps

V8 marks its heap `MADV_DONTFORK`, and a subreaper would adopt a twin and hear of its end. There, copy-ahead first sits out a burst.
If that fails it slows the actor, by stopping it for 8 to 32 ms at a time with ever shorter runs between. Such stops end with the
worker, which a limit on the cgroup would not. These figures are for that first brake:

| Flat out on 1 GiB, 6 or 8 cuts | Load | Pause, ms | Longest gap that it saw, ms | Cut, s | Slowdown |
|---|---|---|---|---|---|
| C, `MADV_DONTFORK` | 110 to 480 | 30/49 | 27/49 | 6.1 | 53% |
| C, below a subreaper | 110 to 480 | 43/63 | 43/52 | 5.2 | 67% |
| Node, allocating | about 80 | 25/82 | 78/139, with its own collections | 3.9 | 31% |

Node needed the brake in one cut of nine. Our first rule braked only after two rounds without gain, and those can take 10 s each when
they spill: at a load of 196, one cut took 35 s and the worst pause 152 ms. One long round that does not halve the remainder is now enough.

We only reasoned about lifting `MADV_DONTFORK` or the subreaper's flag for the fork. Both change the actor, and Node's 10,000 mappings
make its fork slow.

### A brake that converges

On 2 cores that brake often never caught up, and its test ran out of its minute. Every round spilled, so the disk set the pace of copying while processors set
that of writing, and no share of time is small enough for every disk. We also suspected that the copiers delayed the goroutine that begins the next stop.

Now the steps are: keep pages in the node's memory; run for a quarter of the time; run for 0.5 ms between stops of 25, and copy only during the stops.
In memory both sides go by processors, so a fixed share is enough. A property test runs the rules against writers of up to 4,000 MiB/s and disks down to 10.

| On 2 cores | Disk | Result |
|---|---|---|
| The test, two cuts of two writers of 384 MiB, before | as it is | 21 and 23 s, in the one run that we repeated |
| With two steps, slowing first (e517b6c) | as it is | 9 to 12 s in the six of ten passes that we read |
| | 150 MiB/s | 18 to 27 s |
| C, flat out on 1 GiB under `MADV_DONTFORK`, two steps | 150 MiB/s | Cut 17 s, pause 43/43 ms, longest gap 55 ms, slowdown 55%, 768 MiB extra |
| The same, three steps | 150 MiB/s | Cut 11 s, pause 32/38 ms, longest gap 34 ms, slowdown 33%, 938 MiB extra |
| Node, flat out on 2 GiB, two steps | 150 MiB/s | Cut 29 s, pause 48/57 ms, but turns of 561 ms while it crawls |
| The same, three steps | 150 MiB/s | Rounds converge in 30 to 35 s. In each of four runs one cut outlasted the benchmark's minute; in the one that we traced, a pause had been given up |

Memory comes first because a crawling program sees each of its own steps as a long pause. The last row is its price: the budget, 1 GiB there, is spent before the crawl, which then goes by the disk.

A pause that would copy for over 50 ms is given up, and after that for over 75. The limit used to grow without end, which made every cut succeed and broke the promise.
It still grows for a move's last cut. Lifting it there at the third attempt failed the test on a host at a load of 200. Growing from the first attempt let it copy 319 of 384 MiB once on two slow cores; it now grows only after the strongest brake has failed twice.

Synchronous write protection would need no brake, but a mapping has only one userfaultfd, and changing it loses the tracking. We only reasoned about it.

## Wrong guesses

- **`process_vm_readv` is the way to read.** It is quicker than `/proc/pid/mem` (175 against 252 ms a GiB, and twice as quick for
  scattered pages). But it pins pages, which breaks copy-on-write: reading 224 MiB of a fork made all of it private.
  A checkpoint would have swollen every forked process. We read `/proc/pid/mem`.
- **Only the scan for written pages is cheap.** It takes 0.5 ms a GiB. One that also finds holes, zero pages, guards and untracked
  mappings takes 1.3 ms, so the pause uses that. Only asking whether a page is a file's is dear (12 ms), so we ask it of file mappings alone.
- **Fresh memory is cheap.** This host takes free pages back. Filling 512 MiB of huge pages took 27 ms warm and 820 to 940 ms cold,
  and one pause spent 139 ms on 45 MiB. The stage now keeps freed blocks for a while, and readies some before each pause.
- **A protected page has not changed.** `MADV_DONTNEED` on a file mapping leaves a marker that looks like protected swap.
  And the kernel can [write without a fault](writes-without-a-fault.md).
- **The twin's out-of-memory score protects the actor.** With the score but no higher limit, the actor was lost too. The limit is
  raised by the twin's whole size while it lives, and there is no twin if the host lacks that much.

## One allowance

The rounds have since left it for [a buffer that all actors share](hot-cuts.md).

The steps above gave the stage half of the node's spare memory first, and a twin any size: hot actors took 53 to 93% more memory. Now both share a fifth of the actor's.
A twin holds at most two thirds of that, since a fast writer duplicates all of it, and a larger remainder is slowed. We meant to slow the actor while its twin is drained instead, but a stop of the tree
would take the twin for a traced process. Eighteen constants went with the rules that they served, and eight came; a round now only has to leave a quarter less than the last.

- With no way past the allowance, three cuts of 1 GiB at once outlasted their minute at a load of 170. So a round that gains nothing and spills slower than 500 MiB/s lifts it for that cut.
- The brake did nothing on an overloaded host. A stop took all of its hold, and the writer ran for tens of milliseconds between stops: fifteen rounds in a row left over 230 of 384 MiB.
  A hold now lasts three times the run before it, up to 75 ms, and the worker rushes while a crawling tree runs. With a worker's priority, the same test converges in five rounds.

## Quiet cuts

A cut of a resting Node process with 1 GiB in 4,700 mappings read `smaps` once and `maps` three times, looked at every mapped file and descriptor for shared memory, and scanned its page tables five times or more.

| Change | Why it is safe |
|---|---|
| The BPF iterator gives the whole listing, and one `PROCMAP_QUERY` names each file | The pause still lists everything. Tests compare each listing with `smaps` |
| A small change is protected and left for the pause | It is owed, like any page that could not be copied |
| No listing or scan ahead while the cgroup counts few faults. Written pages are copied again by each pause, until that has cost as much as a scan | A pause relies on nothing that was done ahead |
| No search for shared memory while the cgroup has under 2 MiB of it | The same |
| No call in the process: its settings are remembered by the kernel's flags that decide them | Other flags ask again |

Reusing the last listing while the kernel's count of changes (`mm_lock_seq`) stands still would save about 3 ms more. We did not: a first write and a file lock
change what we list without raising it, and a kernel that one day changes mappings under their own locks would make a cut silently wrong.

`BenchmarkRoutineCut` counts the processor time of the engine and its helpers for one cut a second, with the changes to threads and descriptors too.
These are three alternating runs at a load of 120 to 145, in ms:

| | Second version | Now |
|---|---|---|
| Node, at rest | 212, 240, 231 | 70, 59, 64 |
| Python, at rest | 49, 52, 52 | 35, 35, 36 |
| C, 5 MiB/s | 77, 99, 93 | 55, 52, 51 |

That misses the aim of a fifth. In a profile of Python's, about a quarter was the engine's own work, and half was one helper process, most of it in the Go runtime.

What is left for Node is one scan (7 ms under load), one listing (3 ms) and the collection of their garbage. Over half of a small actor's cut was Go's scheduler, waking threads and putting them to sleep.

Without BTF a pause reads `smaps`, at 14 ms a GiB and 60 to 115 ms for Node. We used to infer the flags from listings before and after, which could give
a short-lived mapping another's. The iterator's bits are checked against `smaps` once. Our first version read it to its end, and it has none: it starts again.

## Shared memory

Each cut hashes every shared object, once ahead and once in the pause, so this part of the pause grows with their size.
Half of it was `SEEK_HOLE` (5 to 10 ms for 256 MiB). Skipping full chunks with `cachestat` brought that to 3 to 5 ms, after the table's run.
The whole pause is now 11/17 ms at a load of 30. Nothing bounds it for objects of several gigabytes.

## Restoring

Filling 1 GiB and leaving it write-protected, in ms (median of 5, load 358):

| Threads | `UFFDIO_COPY` | `process_vm_writev` | `/proc/pid/mem` |
|---|---|---|---|
| 1 | 330 | 511 | 626 |
| 8 | 71 | 130 | 140 |

`UFFDIO_COPY` fills anonymous memory. It neither zeroes a page first nor needs a second pass to protect it.

Pages that forks share have [their own page](shared-after-forks.md).

## What is still inexact

- A fork's pages are staged in full, even where it shares them with its parent.
- A twin shows in the actor's `/proc` as `stet-twin`, a child of init. Until it ends, it keeps the program's file busy for writing.
- Swap, named mappings and a real second kernel's vDSO are handled but were not tested: the machine had none.
  A compiled image with other offsets, size and data pages stands in for the other vDSO.
- On a kernel with another vDSO, a thread that was inside `time` or a coarse clock reads zero once.
- NUMA policies are not saved, and huge pages come back as small ones.
