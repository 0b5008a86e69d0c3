# Two restores that failed once

**Neither is explained.** Both came on a machine that many suites shared.

## A process that was killed during its restore

`TestState/relay` once reported "executable: ... thread was killed". That story uses up pids quickly, and the machine has 32,768, so the guess was somebody's signal to a stale pid. The log is gone.

I read each place where Stet signals by a pid.

| Place | Could the pid be stale? | Now |
|---|---|---|
| `Process.Kill` | Yes: a twin dies with its tracer, init reaps it, and the worker kills it after its copy | A pidfd, and only if the thread is still its tracee |
| The ptrace server, for a broken pledge or a stake | Yes: the actor can end long before the worker does | A pidfd from the start of the stop |
| A half-loaded actor; a limit on processor time | For microseconds | A pidfd, and then the check |
| After a failed loan; the server's clones | No: a member of the tree lives, or they are its tracees | Unchanged |
| `stet fault`, `stet bench`, the checker | For a moment after a lookup or an exit | Unchanged |

The tests that go on signalling an old pid send only `SIGWINCH` and `SIGCHLD`. The first two rows are reached by tests that kill a tracer or a worker, but a pid would have to come round within seconds. So they are possible causes and no more, and no test forces such a reuse.
The error also stands for any `ESRCH` or `ENOENT` about a thread, so nobody may have killed anything. When a restored thread does end, the error now has its host pid and signal.

## Bubblewrap made no lap for 60 s

That was `TestBubblewrapIsRestoredAtAnyInstant` at a load of 650. In the same minutes three other seeds failed with a thread in `folio_wait_bit_common`, so the likeliest cause is that this one waited for a page too.

I read the way from a mount's notification to its answer for a lost wake-up, and found none. Each new file system takes the machine's lock for device numbers, which every start of an actor on that machine holds alone.
Timed in 160 restores of those 20 seeds at a load of 100, all of which passed:

| | Median | p99 | Worst |
|---|---|---|---|
| Wait for that lock, of 3,113 | 0 ms | 54 ms | 501 ms |
| First lap after a restore | 159 ms | 565 ms | 906 ms |

A lap has seven such mounts, and each may wait 4 s for a starved holder. So the lock could account for half of that minute. The timeout prints the threads if it comes again.

## Another attempt to reproduce them

On five cores of a machine at a load of about 130, `TestState/relay` passed 150 runs. So did 20 new seeds each of bubblewrap and of the random calls, in which no program got `SIGSEGV`.
