# Figures of the second release

These are the runs that the manual of 5cecbc3 quoted, on virtual machines of 8 or 32 cores. **Bold** missed a target of that time.

## One agent

Each column is one run on 8 cores, with 20 pauses, five deaths, one drain and one restore. The first answer came 5 to 6 s after a death at the median, and 7.7 s at worst.
CRIU dumps the same agent to memory, whole each time since the kernel has no soft-dirty bits, and does not save its files.

Typical: 1 GiB of memory and 5 GiB of files, changing 5 MiB/s. `stet bench --paces typical --windows 20 --criu PATH`

| | C | Go | Java | Node | Python | shell |
|---|---|---|---|---|---|---|
| Seconds lost, median / worst | 10.7 / **20.3** | 11.9 / 13.5 | 8.9 / 14.3 | 13.8 / **18.0** | 15.0 / **18.0** | 6.0 / 10.7 |
| Pause, median / worst (ms) | 4.4 / **23** | 7.2 / **102** | 9.7 / **50** | 6.0 / **15** | 5.0 / **10.2** | 8.0 / **21** |
| Control run, worst (ms) | 12 | 7.5 | 35 | 22 | 7.3 | 16 |
| CRIU 4.2, worst (ms) | 3,548 | 4,600 | 4,278 | 3,769 | 3,554 | 3,730 |
| Slowdown (%) | -2 | 0 | -2 | -3 | **4** | **4** |
| Acknowledgment, worst (s) | 0.15 | 0.42 | 0.38 | 0.28 | 0.15 | 0.20 |
| Cold restore (s) | 1.21 | 1.41 | 0.95 | 0.84 | 0.48 | 1.42 |
| Drain blackout (s) | 0.53 | **1.02** | 0.52 | 0.64 | 0.51 | 0.57 |
| Extra memory (%) | **18** | **28** | **32** | **25** | **25** | **15** |

The Go agent's worst turn is past the promised 100 ms, and its cause is unknown. A repeat with 34 pauses had 5.4 / **54** ms, and its worker logged stops of up to 74 ms.
Another run of Java had an acknowledgment of **0.51 s**, and **35%** of extra memory.

Hot, at half size: 150 MiB/s against 50 MB/s of bandwidth. `stet bench --paces hot --memory 512MiB --files 1GiB --windows 20 --criu PATH`

| | C | Go | Java | Node | Python | shell |
|---|---|---|---|---|---|---|
| Seconds lost, median / worst | 18.3 / 20.3 | 18.5 / 19.7 | 19.8 / 21.0 | 19.3 / 21.5 | 17.7 / 28.0 | 11.1 / 14.7 |
| Pause, median / worst (ms) | 8.0 / 20 | 10 / 24 | 9.9 / **71** | 15 / **30** | 8.8 / **34** | **26 / 48** |
| Control run, worst (ms) | 19 | 9.8 | 30 | 13 | 12 | 14 |
| CRIU 4.2, worst (ms) | 1,963 | 1,841 | 2,831 | 2,704 | 1,824 | 1,568 |
| Slowdown (%) | -2 | 7 | 6 | 4 | 10 | 6 |
| Acknowledgment, worst (s) | 7.2 | 4.6 | 5.6 | 6.0 | 5.7 | 2.3 |
| Cold restore (s) | 0.71 | 1.18 | 1.08 | 1.48 | 0.41 | 1.18 |
| Drain blackout (s) | 0.94 | 0.84 | 1.00 | 0.99 | 0.57 | 0.31 |
| Extra memory (%) | **73** | **61** | **83** | **84** | **60** | **53** |

Hot, at full size and 300 MiB/s, on 32 cores: `stet bench --workloads c,java --paces hot --deaths 0 --drains 0 --windows 50`, with the control run cut to 12 intervals and the acknowledgments to 30 s.

| | C | Java |
|---|---|---|
| Pause, median / worst of 50 (ms) | 7.3 / **57** | 10 / **57** |
| Control run, worst (ms) | 4.8 | 44 |
| Longest stop in the worker's log (ms) | 83 | 59 |
| Checkpoint age, worst (s) | 20 | 19 |
| Acknowledgment, worst of two (s) | 23 | 15 |
| Extra memory (%) | **76** | **93** |

These give no slowdown: both agents were faster than in their control runs, by 15% and 33%. On 8 cores with too little memory to cache the agents' files,
[the worst turns](one-disk.md#result) were **83 to 148 ms** and the slowdown **17 to 45%**.

## The reference worker

75 agents with 200 MiB of memory and of files each, on 32 cores. Rates and bandwidth are a fifth of the full size, and hot agents get only the bandwidth that the others leave.
`stet bench --actors 75 --memory 200MiB --files 200MiB`, once with `--windows 0 --settle 90s --deaths 1 --drains 0` and once with `--windows 6 --deaths 0`.

| Median / worst | Idle (45) | Typical (27) | Hot (3) |
|---|---|---|---|
| Seconds lost, in one death | 10.8 / 14.1 | 13.5 / **15.8** | **154 / 154** |
| Of that, from the death to the first answer | 8.0 / 10.1 | 6.9 / 10.0 | 9.5 / 9.8 |
| Checkpoint age in the 90 s before (s) | 2.6 / 5.0 | 2.4 / 25, with a p99 of 5.0 | 91 / 136 |
| Pause (ms) | 5.4 / **22** | **12 / 43** | too few cuts to say |
| The same in the control run (ms) | 3.2 / 6.9 | 5.9 / 8.3 | |
| Slowdown (%) | 0.1 / 1.1 | **3.7 / 6.9** | 8.9 / **11** |
| Acknowledgment (s) | 0.09 / 0.20 | 0.12 / 0.23 | 14 / 35 |
| Drain blackout (s) | **1.9 / 3.8** | **2.2 / 3.3** | 2.1 / 3.4 |

The drain took 47 s, and extra memory was **13%** of all the agents'. [The journal](reference-worker.md) has every run.

## Between machines

Workers of 8 cores and three store machines, with tunnels that carry 100 to 250 MB/s. The agents had 1 GiB of memory and 2 GiB of files, and were [driven by hand](warm-moves.md).

| | Typical, Node | Hot, C at 300 MiB/s |
|---|---|---|
| Blackout of a move (s) | 0.42 to 0.56 in four | 1.6 to 2.6 in six. It crawls for 6 s before, and for 7 to over 11 s after. |
| Seconds lost | About 13 and **18** in two deaths | **About 78** with 5 GiB of files, in one death on the earlier release |

## Forty minutes

A full-size typical Node agent on 8 cores, asked for its status every 5 s, with a drain after 14 minutes and its host's death after 28. It passed its own check and `fsck`.

| | First 2 minutes | Last 2 |
|---|---|---|
| Turns a second | 3,689 | 3,612 |
| Pause, median / worst (ms) | 6.9 / **17** | 6.9 / **25** |
| Memory of the worker and its block server, median (MiB; from the second minute) | 395 | 337 |

The drain stopped it for 0.54 s. It answered 5.4 s after the death, and had turns of up to **101 ms** in the next 15 s. Its worst at any other time was **50 ms**.

## Two thousand generations

A hot agent, saved every 300 ms on 8 cores: `stet bench --workloads c --paces hot --memory 64MiB --files 320MiB --generations 2000 --interval 300ms --bandwidth 100MiB`

| Median / worst of seven, after | 10 generations | 2,000 |
|---|---|---|
| Stored for each live byte, against a target of 3 | 0.66 / 0.72 | **3.3 / 3.4**, with the last minute's 201 generations kept |
| Cold restore (s) | 0.20 / 0.53 | 0.15 / 0.40 |

## Large process trees

The time that the tree is stopped, in three runs of 100 cuts on 8 cores: `go test -p 1 ./internal/engine ./internal/engine/fds -run '^$' -bench 'Pause|Restless' -benchtime 100x`

| Program | Each run's median (ms) | Its worst |
|---|---|---|
| 1 thread | 3.5 to 5.1 | 9.2 to **14** |
| 50 threads | 7.7 to **11** | **13 to 28** |
| 500 threads | **32 to 45** | **43 to 122**; once **206** in [other runs](large-trees.md) |
| 50 processes | **19 to 27** | **26 to 54** |
| `make -j4` without end | **15 to 20** | **28 to 47** |
| 5,000 descriptors | **36 to 53** | **50 to 78** |

For a host with more runnable threads than cores, see the [real programs](../test/fidelity/README.md#real-programs).

