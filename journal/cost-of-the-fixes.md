# What the fixes cost

3e6ac60 and f1f0395 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). Each cell has the three runs' medians, and the worst sample of all.

    stet bench --actors 12 --memory 128MiB --files 128MiB --workloads c,go,python --workers 2 --windows 0 --drains 0 --rest 4s --settle 12s --deaths 3

| | Samples a run | 3e6ac60 | f1f0395 |
|---|---|---|---|
| Seconds lost, idle | 21 | 1.88, 1.87, 1.66; 2.68 | 1.82, 1.94, 1.84; 3.86 |
| Seconds lost, typical | 12 | 2.00, 1.90, 1.71; 2.27 | 1.91, 1.87, 1.83; 2.29 |
| Seconds lost, hot | 3 | 3.13, 4.14, 3.99; 8.80 | 5.31, 6.44, 4.58; 7.16 |
| Pause, idle (ms) | 7 | 2.1, 2.2, 1.8; 6.8 | 2.8, 2.8, 2.4; 5.0 |
| Pause, typical (ms) | 4 | 3.1, 4.5, 4.2; 6.6 | 8.0, 4.4, 7.2; 10.5 |
| Pause, hot (ms) | 1 | 3.3, 4.5, 4.2 | 8.0, 9.0, 8.8 |
| Acknowledgment, typical (ms) | 1 to 5 | 18, 17, 22; 22 | 21, 18, 15; 43 |

The pause of an actor that writes files has about doubled, and a hot actor loses one to two seconds more. The samples are few.
An earlier comparison, against 08b2672, agreed on the pauses; there the hot actor lost 5.1, 5.0 and 4.8 s against 5.7, 6.3 and 4.6 s.

The store was timed in the same way against 6c0d462, with `go test ./internal/store -run '^$' -bench Load/swap -benchtime 3s`:

| Swaps a second | 3e6ac60 | 6c0d462 |
|---|---|---|
| One client | 561, 434, 396 | 372, 448, 467 |
| 128 clients | 16,338, 14,974, 14,013 | 9,587, 10,566, 12,581 |

With many clients it takes about 30% fewer swaps. Against c8f4c89 the loss was 7%; which fixes account for the rest was not looked into. Each bug's own file has the costs that this load does not meet.
