# What the fixes cost

3e6ac60 and b960b87 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). Each cell has the three runs' medians, and the worst sample of all.

    stet bench --actors 12 --memory 128MiB --files 128MiB --workloads c,go,python --workers 2 --windows 0 --drains 0 --rest 4s --settle 12s --deaths 3

| | Samples a run | 3e6ac60 | b960b87 |
|---|---|---|---|
| Seconds lost, idle | 21 | 1.97, 1.86, 1.79; 2.27 | 1.89, 1.96, 1.91; 4.12 |
| Seconds lost, typical | 12 | 2.10, 1.98, 1.86; 2.26 | 1.95, 1.85, 2.00; 3.10 |
| Seconds lost, hot | 3 | 5.51, 6.57, 4.43; 7.46 | 3.60, 3.58, 5.42; 8.28 |
| Pause, idle (ms) | 7 | 2.3, 2.1, 2.3; 5.5 | 2.7, 3.2, 2.6; 4.8 |
| Pause, typical (ms) | 4 | 4.0, 4.1, 3.5; 6.9 | 7.5, 4.4, 7.3; 17.1 |
| Pause, hot (ms) | 1 | 4.1, 5.2, 3.7 | 8.1, 9.0, 6.9 |
| Acknowledgment, typical (ms) | 1 to 4 | 21, 24, 21; 24 | 27, 21, 20; 27 |

The pause of an actor that writes files has about doubled. The medians of seconds lost are unchanged for idle and typical actors, but the worst idle one lost more in each run: 2.9 to 4.1 s, against 2.2 to 2.3. Its cause was not looked into.

The hot actor's samples are too few to tell. Here it lost less than before. Against f1f0395 it lost more (5.3, 6.4 and 4.6 s, against 3.1, 4.1 and 4.0), and against 08b2672 about the same.

The store was timed in the same way, with `go test ./internal/store -run '^$' -bench Load/swap -benchtime 3s`:

| Swaps a second | 3e6ac60 | b960b87 |
|---|---|---|
| One client | 527, 538, 536 | 525, 531, 543 |
| 128 clients | 10,839, 16,255, 16,764 | 14,303, 15,758, 14,595 |

With many clients the median is 10% lower, which is within 3e6ac60's own range. Earlier comparisons gave 7% (c8f4c89) and 30% (6c0d462). Each bug's own file has the costs that this load does not meet.
