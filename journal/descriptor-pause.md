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

## Reading the kernel's memory

At a cut every 0.6 s that was too dear, and 5,000 descriptors had to fit in 25 ms. Remembering descriptions between cuts was only reasoned about: addresses are used again, and
nothing cheap says that no directory above a file was renamed. So nothing is remembered. One BPF call copies about a hundred open files, inodes or dentries, which is all there is to know of plain
files, directories, empty pipes, eventfds and epoll entries. A path is that of the directory's first file, from `/proc`, with the last part replaced. Addresses take the place of `kcmp`.

That is the second path that we had wanted to avoid. So the package's tests and the generator run both at every cut, and fail if they differ.

The first version was hardly faster: the BPF library copied and allocated each request three times. The call is now made directly. Linux 6.18 failed to set the reader up, probably because it lets no helper write into part of a request, so copies now go by way of the stack. Inotify's lines are parsed again only when their text changes.

`BenchmarkPause`, the whole pause in ms as the medians of three alternating runs, on the same machine at a load average of 70 to 90:

| Actor | 5cecbc3 | Now |
|---|---|---|
| 5,000 opens of one file | 104, 140, 72 | 17, 17, 12 |
| 5,000 mixed descriptors, of which 1,000 are sockets | 67, 130, 107 | 44, 67, 26 |
| 5,000 inotify watches | 28, 31, 20 | 15, 18, 12 |

Sockets are over half of what is left in the second row. Terminals, timerfds, memfds, deleted files and files in system directories still take calls of their own.
`BenchmarkGrowth` holds 16 kinds at a usual count and at ten times that. At a load of 150, pauses grew by 2 to 14 times and restores by at most 7. We put the figures over ten down to that load.
