# What one actor can do to its neighbours

The first fixes each answered one report: a full disk, a fork loop, stalled downloads. To find the rest of the kind, three actors that count requests, sync each to a file and print all the time
shared a worker with one that took as much as it could of one thing after another. After 15 to 25 s the neighbours had to be in their first epoch with no count undone, and able to take a checkpoint,
run a command on a terminal, and make a watch and a timer. The machines were five VMs: two workers of 4 cores, one with a disk of 4 GiB, and three stores of 3 GiB.

| Taken | Result at first | Cause and cure |
|---|---|---|
| Disk: one file, `fallocate`, small files, rewrites, `/tmp` and `/dev/shm`, four writers, its log, 3 GiB of changing memory | No harm | |
| Disk: the output of 250 commands | The neighbours were left no room | It was not counted; see [the worker's disk](worker-disk.md). |
| Memory, processors (4,000 spinning threads), descriptors, pipes, terminals | No harm | |
| Inotify's instances and watches | The neighbours could make none | Root owned [every namespace](user-namespace.md). |
| 20,000 sockets | Its cut took the worker's last descriptor | A neighbour's output needs one for each read, and a failure there ends it. A cut now leaves 512, and that open waits. |
| `fork` without end, in Python | No harm in one run. In the next, `rm` waited for over 15 minutes | Its cut had begun while it was small, and then looked at each process, waiting seconds for each one's lock. |

The last would also have held up a restart of the worker, past the neighbours' lease. So besides mending that loop, an instance that ends gives its cut 2 s, and then kills the processes or, if the worker is stopping, leaves them.
Killing first in every case was tried and dropped: it changes when device numbers are freed in each move.

## Still shared

| What | Effect |
|---|---|
| Terminals | Three actors with 1,024 each left none. They have [a share](bugs/guards-terminals.md) now. |
| The host's table of tracked connections | Reasoned only: hundreds of thousands of open connections would refuse new ones. Those of the lease stay. |
| Room in the store | An actor's live data counts against no quota while it runs. Small packs are refused last, so small neighbours stayed under 1 s old while large writers kept the stores full. |
