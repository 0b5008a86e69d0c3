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
  And a direct read can land after its page was protected and copied, so a process with an `O_DIRECT` descriptor is stopped for a moment in between.
  Taking that rule out failed its test at once.
- **The twin's out-of-memory score protects the actor.** With the score but no higher limit, the actor was lost too. The limit is
  raised by the twin's whole size while it lives, and there is no twin if the host lacks that much.

## Flags of mappings

Only `smaps` shows `MADV_DONTFORK` and its kin. It took 14 ms a GiB, and 60 to 115 ms for Node. For a process under 96 MiB we read it
in the pause. For a larger one we read it before and after. If the two disagree on a flag that changes behaviour, the cut
is retried with `smaps` in the pause.

That is now only for kernels without BTF. It can give a short-lived mapping the flags of another at its address, and so a wrong
`fork` after a restore. (A twin is never wrong: we look at what it inherited.) Elsewhere a BPF iterator reads the flags in the pause.
Its bits are checked against `smaps` once. Our first version read the iterator to its end, and it has none: it starts again.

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

A cut can land between a `fork` and its `exec`, and restoring both processes apart would need twice their memory. So pages that
relatives have at one address are loaded into init before the tree is forked, and each process rewrites only those that differ.

## What is still inexact

- Without BTF, a large process's mapping that is made or removed within a moment of the cut gets its flags from one side of it, or gets none.
- A fork's pages are staged in full, even where it shares them with its parent.
- A twin shows in the actor's `/proc` as `stet-twin`, a child of init. Until it ends, it keeps the program's file busy for writing.
- Swap, protection keys, named mappings and a real second kernel's vDSO are handled but were not tested: the machine had none.
  A compiled image with other offsets, size and data pages stands in for the other vDSO.
- On a kernel with another vDSO, a thread that was inside `time` or a coarse clock reads zero once.
- NUMA policies are not saved, and huge pages come back as small ones.
