# What a pause waits for on busy cores

**Problem.** Pauses must stay under 100 ms at p99 with every core busy. Actors saw 416 to 776 ms on saturated cores, and 119 and 127 ms in two runs of the checker whose workers reported under 70.

Those are two faults. Unless they say otherwise, figures are from a whole cluster on three cores of a shared Xeon, in ms.

## The pause itself

Long pauses came in clusters, beside a hot actor's compression. Six typical agents, a hot one and ten spinning processes ran, and a throwaway build changed its variant every 1.3 s. Each row has about 300 pauses.

| Variant | Median | p90 | p99 |
|---|---|---|---|
| As it was: no [rush](priority.md#weights-are-not-enough) under four processors | 15 | 44 | 67; 226 in the run before |
| Rush | 6 | 20 | 46 |
| Rush, and one pause at a time | 6 | 19 | 65 |
| **Rush, and compression gives way** | 5 | 12 | 28 |
| All three | 4 | 10 | 32 |
| One at a time and giving way, with no rush | 10 | 28 | 50 |

We had guessed that pauses waited for each other. But a rush makes compression real-time too, and that then holds Go's processors. Taking turns gained nothing, and was dropped.
Bulk work keeps a quarter of the processors during a rush. To stop it altogether, as copying ahead did, would starve it on a large worker, where some pause is nearly always under way. That is by reasoning.

| p99 | Before | After |
|---|---|---|
| Twelve busy agents, d18bb8b5 in turn, about 200 pauses a run | 55, 54, 54 | 20, 20, 18 |
| Two cores, under 100 pauses, one run | 548 | 57 |
| 28 spinning processes on three cores | | 46, 22 |
| 24 busy agents on four cores of an EPYC, 605e9d0e in turn with 4f1a011f | 42, 72, 54 | 52, 44, 29 |

Beside three restores of 512 MiB it was 57. What is left there is the flush of files, since neither the block server nor the kernel's workers are real-time.

## The wait after it

Spinning actors that were cut saw gaps of 160 to 220 ms at p99, twice those of their uncut neighbours, while their pauses were 3 ms. In `perf sched` they ran one tick and then waited for 200, long after any stop.

The kernel shares a cgroup's weight among processors by their recent load. Init had the nice value -20, [for saturated actors' commands](bugs/saturated-actor.md), and each cut wakes it. While it waited for a processor it counted as 87 threads,
so the actor's real thread was left almost no weight until that load had decayed. A cut now leaves init urgent only if over two threads want each of the actor's processors.

| A spinner's longest gap in each half second | Median | p90 | p99 | Its uncut neighbours' p99 |
|---|---|---|---|---|
| Init at -20 | 24 | 52 | 144 | 47 |
| **Init at 0** | 22 | 40 | 63 | 52 |
| Init at 0, and no boost | 28 | 50 | 68 | 54 |

That fits the checker's 119 and 127, but its runs were not repeated for this.

| Wrong guess | What we found |
|---|---|
| The boost leaves a debt | The gaps were the same without it, and without a rush. |
| The roles' weight of 28 | With 3 in its place, a ticking actor's gaps fell from 31 to 18 at p90, and a spinning one's did not. With 1, two fifths of the cuts were lost. It stays. |

**Rushes on two or three processors were taken back,** as one can cost a worker [its lease](bugs/rushes-without-a-gap.md). The figures from so few cores have rushes, and stand in for larger hosts. Such small hosts keep the first table's first row.
