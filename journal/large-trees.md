# Pauses of large trees

The target is 10 ms at p99 and the promise 100 ms. Every shape below keeps the promise, and only the smallest meets the target.

Figures are in ms, from an 8-core virtual machine with Linux 7.3 that ran nothing else, on a shared host. Each is the median of
three runs of 100 cuts, old and new in turn, so a p99 is a run's worst cut. Runs of one binary differed by up to two times; only
the change for mixed descriptors is beyond that noise. The capture of memory also changed between the two.

| Program | Before, p50 / p99 | After | Benchmark in `internal/engine` |
|---|---|---|---|
| 1 thread | 4.5 / 7.4 | 4.8 / 7.9 | `Pause` |
| 50 threads | 9.7 / 12 | 11 / 14 | `Pause` |
| 500 threads | 35 / 45 | 31 / 40 | `Pause` |
| 50 processes | 19 / 25 | 19 / 26 | `Pause` |
| Seven loops of forks and execs | 12 / 18 | 15 / 23 | `Restless/forks` |
| `make -j4` without end | 13 / 44 | 15 / 34 | `Restless/build` |
| 5,000 mixed descriptors, 1,500 in epoll | 109 / 121 | 55 / 68 | `Pause/many` in `fds` |
| 5,000 opens of one file | 43 / 54 | 47 / 56 | `Pause/many_alike` in `fds` |

Run them with `go test ./internal/engine ./internal/engine/fds -run '^$' -bench 'Pause|Restless' -benchtime 100x`.

## Where the time goes

Medians from the first seize, in one run of 60 cuts with timers added:

| | Interrupted | Surveyed | Read | Scratch removed | Released |
|---|---|---|---|---|---|
| 1 thread | 0.3 | 0.7 | 4.4 | 5.2 | 5.5 |
| 500 threads | 7.6 | 13 | 31 | 32 | 38 |
| 50 processes | 1.0 | 2.0 | 17 | 19 | 20 |

A thread is woken three times: to stop, to answer its queries, and to go on. Four tracers were nearly as quick as eight, which
suggests that the kernel's locks and wakeups set the pace.

## Tried

| Change | Result |
|---|---|
| Seize inside the pause, in waves, for [the program's own ptrace](stopping-the-tree.md) | Kept, because it is right. It probably accounts for the slower fork loops. |
| Start the queries of many threads before waiting for any; take no `SIGCHLD` for stops | Kept. Together they about pay for the seizing at 500 threads. On a crowded host three pairs of runs gave 54, 44 and 73 before and 48, 67 and 39 after, which proves nothing. |
| Find epoll's targets by adding them again, which fails at once, in place of `kcmp`, which walks the instance | Kept. A call that follows undoes an addition that succeeds, even if the tracer dies. The program has one entry whose number was reused, which the old search was slow to find. |
| 4 tracers; no spinning; yielding for 300 µs | 500 threads took 43, 36 and 38, against 39 and 38. Dropped. |
| `GOGC=800` | 34. The benchmark's heap is small, so it collects often. |

## Lists of requests

The figures above predate [the deputy](tracing-by-deputy.md), which added an exchange of about 8 µs to each of a thread's twenty requests.
Now one message carries the same step for all of a tracer's threads. A request is skipped if the one before it failed for the same thread,
so a list passes through the same states as single requests do. The test that kills the tracer after each request still sends them singly.

Median pause in ms, on one 8-core virtual machine, in runs of 100 cuts with old and new in turn. Its host was noisy.

| Program | Before | After |
|---|---|---|
| 1 thread | 4.8, 4.6, 4.4 | 3.2, 2.8, 4.8 |
| 50 threads | 17, 8.9, 9.9 | 8.3, 7.5, 12 |
| 500 threads | 101, 53, 55 | 33, 37, 36 |
| 50 processes | 26, 22, 24 | 20, 30, 21 |
| Seven loops of forks and execs | 12, 10, 12; later 21, 13, 15, 13 | 12, 15, 15; later 12, 12, 13, 11 |
| `make -j4` without end | 18, 15, 19 | 17, 16, 39 |
| 5,000 mixed descriptors (30 cuts) | 39, 34, 47 | 42, 43, 64 |

Nothing changed for descriptors. A second series, with the finished code, gave:

| Program | Before | After |
|---|---|---|
| 1 thread | 4.3, 8.1, 13 | 3.1, 2.9, 4.0 |
| 50 threads | 11, 18, 25 | 7.0, 6.8, 7.2 |
| 500 threads | 60, 59, 68 | 36, 33, 36 |
| 50 processes | 22, 24, 27 | 43, 25, 22 |
| 50 processes, eight pairs of 40 cuts | 19 to 27 | 17 to 21, less in each pair |

One of its cuts of 500 threads took 206 ms after the change, and one 133 before it. The steps, in two runs of 30 cuts each:

| Variant | 1 thread | 50 threads | 500 threads | 50 processes |
|---|---|---|---|---|
| Lists for all but seizing | 4.5, 4.8 | 13, 12 | 40, 54 | 24, 39 |
| Also for seizing; processes unmap their scratch side by side | 3.8, 5.4 | 7.6, 10 | 37, 37 | 23, 23 |
| They map it side by side too, in the queries' job | 4.0, 4.3 | 8.8, 8.7 | 35, 39 | 18, 21 |
| That in a job of its own, which lets the capture of memory in | 3.8, 4.2 | 7.0, 7.0 | 35, 32 | 22, 22 |
| That, and one more tracer (chosen) | 3.0, 3.1 | 6.4, 7.3 | 31, 30 | 19, 18 |
| The fourth with half as many tracers at most | 3.5, 3.8 | 7.6, 7.4 | 33, 38 | 19, 17 |
| The fourth without sharing a processor with the deputy | 5.7, 4.6 | 7.9, 7.4 | 39, 30 | 28, 21 |

I expected the collector to matter again, but `GOGC=800` changed only the figure for one thread. Of the 32 ms that are left for 500 threads, seizing
takes 5, reading `/proc` 4, the queries 13 and detaching 3. Three tenths of the time in `ptrace` goes to checking that the thread is stopped.

## Only reasoned about

- **Skip the queries of a thread whose call still has its tag.** The tag proves that the call never returned, but not that no
  handler ran, and handlers are how libraries change every thread's credentials.
- **Stop sleeping threads early.** The actor is paused for whoever needs one of them, and the time in which its own attach can
  fail grows to the whole capture.
- **Read descriptors without `fdinfo`,** the largest step that is left for 5,000 of them. Locks and close-on-exec would need other sources.

## Pauses in versions 3 to 6

The machines were virtual (AMD EPYC), and their speed varied between runs by up to two times. **Bold** marks a missed target.

All on 8 cores, in ms. A cell has the median, and in brackets the p99.

**Large trees,** beside 32 spinning sessions, as the worker times them. Each process or thread *sleeps*, *ticks* once a second, or *fidgets* ten times a second.
A run has 30 cuts, so its p99 is the worst cut: `go test ./internal/engine -run '^$' -bench Saturated -benchtime 30x`
A cell marked † is version 6's (6d1655b2): of [three runs](cost-of-the-fixes.md#pauses-of-large-trees), the one with the worst cut. The others have the slower of one or two runs on version 5.

| | Sleeps | Ticks | Fidgets |
|---|---|---|---|
| 1 thread | 1 (5) † | | |
| 500 threads | 4 (15) † | | |
| 2,000 threads | | | 99 (**223**) † |
| 4,090 threads | 22 (63) | **128 (179)** | **269 (488)** |
| 50 processes | 3 (5) † | | |
| 600 processes | | | 40 (75) |
| 1,200 processes | 21 (26) | **109 (248)** | 82 (**177**) |
| 1,000 processes of 4 threads | 48 (**262**) | | |

A tree's first cut is not counted there. It took 22 to **139** ms for the three smallest on version 6, and up to **1,069** for the others on version 5.

| Others, on version 3 | Pause | Without checkpoints |
|---|---|---|
| 80 actors on one worker, beside 32 spinners, at a load of 90: shell loops, Python, Node, Java, builds and two trees of 400 processes. From `stet events`, two runs of a minute. | 11 (66) |  |
| The longest gap in each 0.7 s that a Python loop sees itself, beside 32 spinners | 9 (30) | 8 (26) |
| The same beside 72 | 8 (59) | 9 (36) |

| `go test ./internal/engine/fds -run '^$' -bench Pause/many -benchtime 200x` | The slowest of three runs |
|---|---|
| 5,000 descriptors, of which 1,000 are sockets | 26 (**36**) |
| 5,000 opens of one file | 8 (15) |
| 5,000 inotify watches | 11 (18) |
