# Reading descriptors in the pause

A cut reads each descriptor's `fdinfo`, groups the descriptors that share a description with `kcmp`, and
asks each description for its inode, owner and name through a copy. The worker keeps no copy between cuts,
since that would hold the actor's locks and pipes open, so little can be remembered.

Figures are from `BenchmarkPause` in `internal/engine/fds` and timers around its steps, on Linux 7.3 and a
shared 32-core machine. The first column had a load average of about 50 (for watches, about 280), the second of about 90.

| Actor | Whole pause, median in ms | The same, in a busier run |
|---|---|---|
| two processes, a few files | 4.6 | 6.3 |
| 5,000 mixed descriptors, 1,500 in epoll | 56 | 106 |
| 5,000 opens of one file | 37 | 70 |
| 5,000 inotify watches | 13 | 19 |

In the first row descriptors take 0.8 ms. The others miss the target of 10 ms, and in the busier run
the two with 5,000 descriptors also passed 100 ms at p99 (180 and 142).

| Tried | Result, in ms for the step |
|---|---|
| `fdinfo` of 5,000 descriptors on 1, 4, 8 and 16 threads | 44, 14, 25, 15. They contend for kernel locks, so six is the limit |
| keeping the `fdinfo` of 5,000 watches open between cuts | from 23 to 8: the kernel formats a new one again each time its buffer doubles |
| keeping every `fdinfo` open | no clear gain: the whole pause for one file went from 61 and 72 to 52 and 68, for mixed descriptors from 103 and 71 to 100 and 123 |
| sockets (14) and epoll (28) at the same time | the longer of the two |
| sorting like descriptors from the last cut's order | one `kcmp` each in place of about twelve; the old way was not timed |

The epoll step is slow only for eventfds and timerfds. They share one inode, so each entry needs
`KCMP_EPOLL_TFD`, for which the kernel walks the whole instance. Other targets are known by their inode, apart from the two
ends of a pipe. Large instances now [avoid that call](large-trees.md).

Not tried: reading the whole table with BPF, which would make a second path for every cut to maintain.
