# A cut that is cheap enough to take twice a second

**Problem.** A cut of a quiet Python program cost the worker and its helpers 30 ms of processor time, and one of 500 sleeping threads 600 ms. Little of
that was reading state. In a profile, a third was Go waking threads for one another, and 16 tracers mostly spun on the kernel's locks.

## What changed

| Change | Why |
|---|---|
| Answers are recalled while the kernel's fields behind them are the same bytes | A quiet cut then makes no call in any thread, and maps no scratch memory. Each thread is woken twice, and not four times or more. |
| One tracer for each 48 threads, and four at most | It was one for every three. |
| A job runs in its caller's thread, and a lone tracer is kept for the next stop | A hand-off cost more than most jobs, and each stop started and ended threads in two processes. |
| Real-time priority only while over half the processors are wanted | It costs two calls for each thread of the worker, twice a cut. |

Engine alone, in ms for each cut, with the descriptors' and memory's savings of the same days. Three runs of 30 cuts, old and new in turn, on a shared
32-core machine at a load of about 90. The processor time includes the helper processes.

| Program | Processor time at 5cecbc3 | Now | Median pause at 5cecbc3 | Now |
|---|---|---|---|---|
| Python, waking ten times a second | 29 to 32 | 10 to 11 | 5.4 to 6.7 | 3.0 to 3.1 |
| Node, the same | 42 to 44 | 13 | 7.5 to 8.0 | 3.7 to 4.1 |
| 500 sleeping threads | 590 to 606 | 155 to 168 | 56 to 61 | 31 to 34 |
| 50 sleeping programs | 309 to 323 | 68 to 73 | 27 to 30 | 11 to 13 |

That is between a third and a quarter, and the aim was a fifth. 500 threads still miss 25 ms. With eight tracers they took 27 to 32 ms against 30 to 32, for half as much processor time again.
What is left is flat: reading `status` and `children` for each thread is the largest part, at a sixth.

On 8 cores beside 32 spinning sessions, the p99 of 100 pauses was 8 ms for the first two, 43 for the threads and 19 for the processes.

## Options that were not taken

| Option | Verdict |
|---|---|
| Read every answer from the kernel's memory | It depends on what bits mean, which changes between releases: this kernel has moved the dumpable flag. Comparing bytes needs only their names, and a missing name means asking. A test changes 32 settings in turn and compares with a cut that asks. |
| Leave sleeping threads unstopped | One that woke would run beside a capture that has emptied its queues for a moment. [Taken later](sleeping-threads.md), with a rule for that. |

## Mappings, and the idle cost

A process's mappings and layout are kept while the kernel's count of write locks on its address space stands. That holds for a running process too. Two things change without the lock, and are read
each time: whether a mapping has its first private page, and a mapped file's name and locks. Each structure is read by one BPF call that follows its pointers, where a whole `task_struct` used to be copied.
For 1,200 sleeping processes those two changes took the pause from 61 to 27 ms.

The scan for written pages stays, since another process can write to a sleeper's memory. It is the largest part of what is left for Node. The kernel's quick scan may not report a page table that a discard has freed, and
reading the tables through BPF races with the kernel's own changes, so both were only reasoned about.

A profile of the whole cluster found costs that had nothing to do with cuts. Each helper's timer beat 50 times a second, which kept Go's monitor thread awake for 12 ms of each second: it now beats 4 times.
Every actor read its processor time on a timer of its own, and they now wake together.

## Chains of forks

A process that forks and exits again and again outran the stop on a saturated host, since each was gone before it was seized. From the fourth round on, a stop now
limits the actor's cgroup to 1% of a processor until it has seized all that the cgroup lists. The freezer would be exact, but the fence owns it. The test of such a chain passes beside the 32 spinners.

An actor at its limit of 4,096 processes took 20 s to be refused, because the cut first looked at each address space and waited for every fork's lock. It now counts first.

## Restores

Restoring 4,000 threads took 9.6 s and 400 took 0.5 s, probably because the idle tracer polled all its threads every 20 ms. It now spends at most a twentieth of its time so, and 4,000 took 3.5 s.
Semaphores' undo values took calls for each pair of a process and a semaphore, and are now read from the kernel. Timers are made under their old ids, where before every id up to the highest was made and deleted.

A process takes some 25 stops to restore, and all belonged to one tracer. They are now handed to up to eight. In three alternating runs at a load of 125, 120 programs took 0.41 to 0.64 s, against 0.84 to 0.97 s with one tracer. 1,200 still take 6 to 8 s at that load.
`go test ./internal/engine -run '^$' -bench Growth -benchtime 1x` times each kind at its usual count and at ten times that.
