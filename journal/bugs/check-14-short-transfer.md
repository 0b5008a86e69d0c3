# check-14: short transfers on an overloaded machine

**How it showed.** At a load of up to 750, the `holding` actor reported "a transfer was cut short" once with seed 11503 and twice with 11506. The counts were true, and no byte was lost or wrong.

| Seed | At | Writes, of 3 | What the records and the worker's log show | Cause |
|---|---|---|---|---|
| 11503 | 3m58s | 3 | A planned restart of its worker. The new lease came 5.5 s later. All its actors were then thawed, and this one had stood still for 1.7 s | The fence |
| 11506 | 4m17s | 3 | The same, with 5.8 s and 3.0 s | The fence |
| 11506 | 10m56s | 1 | No fault within a minute, no late renewal, no thaw and no long pause. The actor stood still for 273 ms, two of its neighbours for 126 and 113 ms. The cut of that time reported a pause of 39 ms | **Not found** |

Found by the checker.

**The first two** are [check-11](check-11-a-freeze-shortens-transfers.md), which is now mended.

**The third** was the only such case in nine runs at that load, with 5,535 generations of this actor. Its cause cannot be proved from those records. One defect fits them all, and is fixed.

**Likely cause.** The watchdog read the table of deadlines, and then held those against the clock. If it stood still in between, it froze actors whose lease had been renewed in time, and thawed them at its next reading.
The worker logs only a late renewal, and the watchdog logged nothing. A thaw waits up to 100 ms for the mending of waits, which is how long the two neighbours stood still. A freeze ends only those writes that are not waiting in the sequel's `ppoll`, so one of three fits too.

**Fix.** The watchdog reads the clock first, and freezes only for a deadline that had passed by then. For a later one it reads the table again at once. It logs each freeze. `TestAnOldReadingOfTheTableFreezesNoActor` fails without that.

**Stops that give up** are now logged, once a second at most, and so is each thread from which a stop could not be hidden. Every way to give up was followed:

| Way | Before | Now |
|---|---|---|
| The limit, a census, a refusal, the worker's death after any request | Held | `TestAStopThatIsGivenUpAnywhereShortensNoWrite`, `TestAWorkerThatDiesAnywhereShortensNoWrite` |
| An error while sleepers are stopped for a call; a thread that waits for a sibling when patience ends, or stops just then; the child of a `vfork` that is let run | Let go unsettled | The release settles whatever is left. Found by reading; no test forces these |
| The worker is within 512 of its limit on descriptors | The rest was not made | It uses the spare ones for that moment. Found by reading |
| A thread that does not stop in 10 s, or in 1 s after a cancellation | Silent | Still ends short, with a warning. An interrupt cannot be taken back |
| The deputy is killed | Short | [Cannot be mended](inventory-A7-given-up-stop.md) |

That reading also found [a way to lose a byte](restart-taken-for-a-count.md).

**What did not show it.** A program with long writes to pipes, Unix streams and TCP connections went through 3,049 stops and 260 cuts, and later through 12,315 stops with random limits and daring, of which 7,743 failed, and 278 cuts. No write ended short. No watchdog took part in those.

**Attempt to break it,** by an independent tester: it held through the run of [check-11](check-11-a-freeze-shortens-transfers.md), and the tests of stops that give up passed 40 times. The watchdog also logs its freeze at the end of each move, where nothing is wrong.

## A second attempt at the third

I looked for anything but a freeze that can wake a writer while no tracer has it. One way exists: the kernel queues an ignored signal while the leader is traced, and wakes a sibling for it. A thread in the rest of a transfer counted as not fragile, so it could go on before its leader.

A program with six long writes, readers that keep them moving, and a leader in `epoll_wait` was cut without rest:

| Ignored signals | Before | With the leader stopped last and released first |
|---|---|---|
| None | 0 in about 1,000 cuts | Not run |
| From a child, or `SIGCHLD` from its forks | 0 in about 1,000 each | Not run |
| From its own timer, of either kind | 0 in about 780 each | 0 in about 750 each |
| `SIGWINCH` from the host, each 0.1 ms | A short write at cuts 4 and 53 | 0 in about 2,200 |
| The same, with a thread that keeps forking | A short write at cut 5 | `EINTR` in the leader at cut 37 |

**Fix.** A process's threads have four ranks in place of two: see `tracee/order.go`. `TestAnIgnoredSignalBesideACutShortensNoWrite` is the fourth row.

**What stays.** The last row. A fragile leader must be stopped before a sibling that is a parent, for `SIGCHLD`, and after it, for any other signal. The first is the common one. The worker sends no signal and resizes no terminal in a pause, so the second takes a sender outside Stet, in the moment between a seize and its interrupt.

**This does not explain the third case.** The `holding` actor gets no such signal. Without one, about 3,000 cuts on a machine at a load of 30 to 70 shortened nothing, so the watchdog's old reading remains the only cause that fits. It is likely, and still not proved.

The last row is a known issue: `TestKnownAnIgnoredSignalFromTheHostFailsAWaitBesideAParent`. A second tester, a model, reproduced it. A stream of signals took 42 s once and failed to in over a minute twice, so the test sends one after each request. It found no order of stops that serves both kinds of signal.

A third model reasoned about two more ways, and built neither. To wait until all children have stopped, and then stop the parents before the leader, leaves a child that is forked and ends in between; that is commoner than a signal from the host.
`PTRACE_ATTACH` attaches and interrupts in one call, so it has next to no such moment. But its `SIGSTOP` discards a pending `SIGCONT`, and the thread would have to be parked and seized again for all that follows.

A fourth model tried the second way in a program of 30 lines. A leader in `epoll_wait` had a sibling that kept taking signals, under a stream of `SIGWINCH`, on a host at a load of 300.

| Stop | Waits that failed, of 3,000 |
|---|---|
| Seize, sleep 50 µs, interrupt | 695 |
| Seize and interrupt at once | 171 |
| `PTRACE_ATTACH` | 108 |

So that does not close it either; where those 108 slipped through was not found. It also lost the pending `SIGCONT`, and left the program stopped when its tracer ended just after the call.
