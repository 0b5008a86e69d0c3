# Chance failures in the engine's tests

## Init's parent ended during a cut

**Seen.** In `TestFiles/real/replaced_mount`, the cross-check read init's `PPid` as the builder's, and then as 1.

**Cause.** The sandbox's builder is init's parent until its exit ends. That exit takes down a copy of the host's mounts, so a start does not wait for it.
Of 205 builders on a loaded machine, all exited with code 0, half within 1 ms and the last after 157 ms. Nothing had killed one.

**Fix.** The cross-check leaves out the parent of the root, which is not of the actor and is not saved. It still compares every other process's.
With the builder's exit delayed by up to 2 s and the cross-check by 0.5 s, 10 of 24 scenarios failed before, and none after.

The other fields of the four cross-checks were gone through by reading:

| What can change in a pause | Why it fails no cut |
|---|---|
| Signals from timers, terminals and the host | Only those that the cut saw must still be pending |
| Processor time, timers, counts of switches, the state | They are not compared |
| Init's children, by a twin | They are not compared |
| Anything that a woken sleeper or a kill changes | `Group.Check` comes last, and its obstacle replaces the difference |
| Mappings, by scratch memory | They are allowed for already |
| Pipes and files that only the actor holds, credentials, limits, sharing | Nothing outside changes them |

## Many tests lost their tracer at once

**Seen** once before, and again under stress: two test processes logged within a second that they were killing their ptrace server, which had been silent for 3 s. Ten tests failed.

**Cause.** The kill was the product's own. Both binaries were from before [the standstill's fix](rushes-without-a-gap.md#the-standstill), which fits, but the servers' threads were not looked at.

A kill by a stale pid was a wrong guess. The product kills through a pidfd, a cgroup, or an id that it has just traced or read.
One test's job killed all descendants of its parent, which for an orphan would be every process. It now checks that its parent is still the worker.

## A fork made a restore fail

**Seen** in `TestChangedHostFiles/many_leases`, beside children that take 100 ms to execute: `F_SETLEASE` gave `EAGAIN`. That test had once failed with no cause found.

**Cause.** A restore writes copies of host files. A child that the worker forks meanwhile has each open for writing until it executes, and the kernel refuses a lease on such a file. The restore waited for forks only at its end. It failed whole, and lost nothing.

**Fix.** It also waits once the copies are written. With such a child every 10 ms, 7 of 8 runs failed before, and none of 8 after.
The copies that a sandbox's start makes again have no such wait. A child would have to outlast the rest of that start and half of the restore, and none did here.

**Test.** `TestARestoreWaitsForForksBeforeItUsesTheFilesThatItHasWritten` fails without the wait.

## Device numbers that other tests took

Any mount on the machine can take a number in the moment for which it is free, which is [a known issue](inventory-A3-lost-device-numbers.md).
At a load of 300, three restores in one run of `internal/engine/fds` lost an overlay's number. `TestANumberOnItsWayBackGoesToNoStranger` failed once in 100 runs at a load of 400 to 900, as the number was never seen free.

- `make test` runs `internal/host/devnum` and `internal/host/sandbox` alone, and `TestAKilledWorkersNumbersComeFreeOnlyUnderTheLock` is no longer parallel. Their assertions are the same.
- In the two tests of the engine that compare those numbers, a start that gets others is turned away and made again, as by a worker. They still fail if the numbers never come back.

## Orders that tests only assumed

Plain repetition found little. So the suites ran with four changes to their harness, through `go test -overlay`:

| Change | Found |
|---|---|
| A C program spins for about 0.2 s after each of its first lines, and at the start of each of its first children and threads | `fork_flag.c` set its flag after its line, so a cut could come first. `rseq.c` did not wait for its thread. The tests of processor time failed too, for the spinning itself |
| The same after the lines of shells and Python | Nothing |
| The test sleeps for 1.2 s before its first inputs, cuts and thaws, and for 0.4 s in its first pauses | `TestKinds/watches` got a stray event once, and not in 30 more runs. A `du` went through the actors' directories at about that time, which would explain it |
| The test process forks a slow child every 100 ms | The failed restore above |

Reading found these:

| Test | What it assumed | Now |
|---|---|---|
| `TestARestoredTreeRunsOnlyOnceItIsResumed` | The shell has made its file by the cut | It does that before its line |
| `TestAStopGivesAParentTimeToReapACoreDump` | Every thread stops within 50 ms | A stop that was too slow to get that far is made again |
| `TestASleeperWhoseCallEndsAsItIsStoppedSpoilsThePause` | Init is asleep | It waits for that |
| `TestATracedOrStoppedWaitKeepsItsDeadlineThroughAMove` | The children begin to wait at once, and nothing is 1 to 2 s late | It waits for them, and its waits are 12 s in place of 4. The bug makes them 4 s late, which is what it allows. **It still measures time** |

## A slow look made the collector rest for minutes

`TestATmpfsEndsWithItsLastMount` failed once, beside a disk that stalled for seconds: a minute after the last mounts had ended, all their directories were there.
The collector rests twenty times as long as its last look took, without a limit, and a look reads the volume. So a stall of 3 s probably did it, though the log does not show that.
One look of 4 s, forced, fails the test with the same message. **The test now waits ten minutes,** and then passes. The collector is unchanged, so after such a stall an ended tmpfs keeps its room for that long.

## Without a cause

**`TestCutsRefuseNoAttachToAChild` failed once in about 100 runs, and this may be a wrong answer of Stet's.** A parent's `waitpid` failed with `ECHILD`, for a child of `vfork` that had called `PTRACE_TRACEME` and exited.
The test takes cuts, failovers and restarts of the worker, and the log does not say which came last. Nothing was found by reading the stop, the loans, the turnstile and the handling of `vfork`. These did not bring it back:

| Attempt | Runs |
|---|---|
| The test alone, with a fuller message | 68 |
| With a failover after every second cut | 20 |
| The same, with a child whose exit is slow, as it closes an inotify watch | 2 |
| The same, with a child that spins before and after its call | 4 |

`TestATmpfsWithManyFilesIsSaved` and `TestEmptyDatagramIsNotLost` did not fail again, and their earlier failures have no cause.
