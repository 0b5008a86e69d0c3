# What the fixes cost

3e6ac60 and 08b2672 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). Each cell has the three runs' medians, and the worst sample of all.

    stet bench --actors 12 --memory 128MiB --files 128MiB --workloads c,go,python --workers 2 --windows 0 --drains 0 --rest 4s --settle 12s --deaths 3

| | Samples a run | 3e6ac60 | 08b2672 |
|---|---|---|---|
| Seconds lost, idle | 21 | 1.90, 1.72, 1.89; 2.26 | 1.85, 1.65, 1.97; 3.15 |
| Seconds lost, typical | 12 | 1.88, 1.66, 1.96; 2.23 | 1.86, 1.82, 1.72; 2.82 |
| Seconds lost, hot | 3 | 5.11, 5.02, 4.82; 6.88 | 5.70, 6.27, 4.61; 6.74 |
| Pause, idle (ms) | 7 | 2.6, 2.5, 2.4; 5.5 | 2.3, 2.7, 2.8; 4.6 |
| Pause, typical (ms) | 4 | 3.8, 3.9, 4.4; 8.7 | 4.3, 7.7, 8.9; 10.8 |
| Pause, hot (ms) | 1 | 3.0, 5.6, 5.8 | 11.4, 8.3, 8.5 |
| Acknowledgment, typical (ms) | 2 to 5 | 21, 21, 25; 27 | 19, 19, 21; 55 |

The pause of an actor that writes files has about doubled. The medians of the rest are within the runs' spread, and their worst samples are worse. The samples are few.

The store was timed in the same way against c8f4c89, with `go test ./internal/store -run '^$' -bench Load/swap -benchtime 3s`:

| Swaps a second | 3e6ac60 | c8f4c89 |
|---|---|---|
| One client | 528, 518, 529 | 414, 499, 526 |
| 128 clients | 15,137, 12,546, 13,599 | 11,582, 12,663, 13,232 |

In those runs the hot actor lost 6.0, 2.2 and 4.6 s against 6.1, 3.1 and 6.8 s. Each bug's own file has the costs that this load does not meet.
