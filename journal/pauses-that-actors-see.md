# Pauses that actors see, and workers do not report

**Problem.** The checker found promise 4 broken in seven runs of nine. Actors saw 122 to 519 ms at p99, and workers reported 58 to 78. That could be load, a regression, or a stop that workers leave out.

**Method.** The witness takes the longest delay of a thread that ticks. A throwaway one also read that thread's `schedstat` at each tick, and took off the time that it had waited for a processor.
The same checker ran both builds, with `--faults 20 --seed 17007`: 21 actors and the whole cluster on four cores, of a machine at a load of about 120.

| Milliseconds | 235eed42 | 22f86402 |
|---|---|---|
| As actors saw them, median and p99 | 51, 195 | 51, 215 |
| As workers reported them | 8, 79 | 8, 64 |
| Each actor's median around a requested checkpoint | 14 to 45 | 24 to 52 |
| The same at other times, which have routine cuts | 22 to 46 | 24 to 47 |
| Each actor's median without its waits for a processor | 0 to 4 | 0 to 10 |
| Its p99 without them, for all but one actor | 10 to 95 | 9 to 96 |
| The tenant's actor: its p99 without them, and as its worker reported | 167, 143 | 121, 106 |

**It is load.** Both builds fail alike, and nearly all of a gap is spent runnable. What is left is about what workers report, so no large stop goes unreported. One run each cannot show a difference of a tenth.

**Not changed.** The checker's rule stays as it is. A rule without those waits would miss a stop that is long because the threads must first get a processor. So it needs cores enough for its actors; we made no run on a quiet machine.
We did not find why the tenant's actor is paused for longer.

One part of the pause did grow with the load, and [is now mostly gone](pause-of-writers.md#only-after-a-direct-read).
That did not help the checker: at c4ee46c0 and a load of 165, the same command gave 295 ms at p99, and workers reported 68.

That run also flagged promise 3 once, for a checkpoint that returned a generation from before its call. The history shows the actor suspended at that generation, for which that is the right answer.
It had yet to give its first answer, so the judge knew of no instance that began from there. The judge now takes the heads for proof: a claim of that generation, or the same suspension before and after the call began. That history was not kept, so `TestVerdicts` has scripted ones.

## With a control

Later a throwaway worker also logged the start and end of every stop that it made. The times between two replies that hold no such stop are a control: the same actors, left alone. Times with a fault or a handover are left out.
Each column is one run at eef90c09, on six cores of a virtual machine.

| Milliseconds at p99 | Seed 19001: 21 actors, errands | Seed 19008: 10 actors, nearly calm |
|---|---|---|
| The cores' time that was idle, and that the host stole | 5%, 19% | 39%, 15% |
| The checker's figure | **224** | 63 |
| As workers report it | 78 | 43 |
| Longest gap between two replies with no stop; without its waits for a processor | 87; 9 | 14; 3 |
| The same with a stop | 178; 62 | 42; 37 |
| Longest logged stop there, with failed attempts and the release of all threads | 106 | 60 |

Seed 19001 had 285 gaps of 100 ms or more, and the other none. Of those, 199 held no stop at all, and the thread was runnable for 89% of their time.
Twenty held 100 ms or more of stops, so saturation stretches real pauses too. The longest step of such pauses was, about equally often, the flush of files, the descriptors, the release or the stop itself. No one step is at fault.

Stet's priorities add to the waits: each node weighs as much as 28 ordinary sessions, and a local cluster has twelve on its actors' cores. We did not measure that part alone.
