# inventory A3: a restore on the same kernel gets other device numbers

**Showed** once in `TestKinds/numbers`, beside many other tests and clusters. `/usr` had the first of a spare set, so its own number was not in the pool at the restore. Two causes fit, and the log does not tell which it was.

**Causes.**

- A sandbox's end kept the machine's lock for at most 50 ms while its overlays had other users, probably children that had yet to close their copies of descriptors. With twelve tests at once on four busy cores, 2 of 468 ends gave up. The number then comes free beside other starts, and any of their mounts may get it.
- Clusters on one machine do not know of each other's slots. A new actor of one could take the numbers of another's that was between two sandboxes.

**Fix.** The end waits for up to a second, and no longer keeps the worker from forking meanwhile. Of 545 ends under the same load, the slowest took 262 ms.
The pool notes which worker took each number. For a minute after it comes free, another worker takes it only for an actor that had it.

**Cost.** An overlay that stays in use delays a machine's other starts for a second. With several workers on a machine, a new actor more often gets a spare set.

**Tests.** `TestCloseWaitsForAnOverlaysLateUser` and `TestAStrangerLeavesTheNumbersOfAnActorThatIsBetweenSandboxes` each fail without their fix.

**Attempt to break it.** A second look timed the wait on a busy machine, while four actors with open host files were moved, suspended and removed at once. Of 33 ends of a sandbox, the slowest waited 6 ms, and none left a number behind.

## Four more ways to lose a number

These were found by reading, and none was seen in a log.

| Cause | Fix | Test |
|---|---|---|
| While a paused or slow worker held the lock, all others went on with no lock at all, for as long as the pause lasted | Those who pass it take a second lock, as does everyone until the mark is gone | `TestThoseWhoPassAStoppedHolderKeepApart` |
| `stet fault kill` freed the numbers under no lock, between another mount's refill and that mount | It holds the overlays through the kill, and returns them as a worker does | `TestAKilledWorkersNumbersComeFreeOnlyUnderTheLock`, `TestDeviceNumbersStayOnOneKernel` |
| The doctor's IPC namespaces, at each `stet up`, and four tests' mounts took no lock. A failed start dropped its unused numbers without it | They take it | None |
| A number was given up at once if a stranger had it | The start waits up to a second for it | `TestAStrangersShortMountCostsNoNumber` |

The first and last tests fail without their fixes.

**Cost.** Four more system calls for each use of the lock. A killed worker's volumes end a few milliseconds later.

**Left.** A lasting mount of other software's can take a number while it is free (`TestKnownAStrangersMountTakesANumber`). No fix is possible: the kernel gives any mount the lowest free number, ours
gets a number only while it is the lowest free one, and nothing keeps other processes from mounting. Numbers also come free under no lock if an actor ends while its worker is down, or if a builder is killed.
Holding each overlay in the pool would close that, and pin dead volumes whenever no other worker is there to let go. A worker of 3e6ac60 does not know the second lock.

**Attempt to break it.** Someone who did not write these four read both locks and `Outlast`, and ran their tests 20 times at a load of about 200 on 32 cores. All held.
A lasting stranger keeps a start in the lock for a second for each number, so with three of them others pass it; that risks only the passed start's numbers.

## Another worker first

A number that a stranger has taken is free on every other machine. So a worker that gets the volume's number and not an overlay's now refuses the start, once in five minutes for each actor. Placement tries the workers that have failed last, so a second offer means that there is no better place. The actor then starts with a `devices` event.
Where the volume's number is taken too, one of Stet's own actors has the set, and placement has already done what it can.

**Cost.** One failed start for each worker, and a `move` that fails once. On a local cluster all workers refuse in turn: with two, the whole test takes 5 s.

**Defined.** With one machine the actor is still renumbered, for the reason under "Left". `TestAStrangersLastingMountCostsTheNumberAndNoMore` replaces the known test, and `TestAnActorIsRenumberedOnlyAfterEveryWorkerHasBeenTried` shows the rest.

**Seen.** With the comparison of `st_dev` back in `TestChangedHostFiles`, 4 of about 670 scenarios lost `/usr`'s number on a machine where nine sets of tests ran at once, and none of 480 in a later run. A build that logged each loss found five events. One number had gone to a script's `mount -t tmpfs`. Three had gone to the mounts of other test processes' actors, and one to no visible mount. Those four fit a process with its own `/run`, and so its own lock and pool, but that was not shown. No wait for the lock was given up in the runs that logged that.

## A slow holder was passed

**Cause.** That log was of the losing process, and it is the others who give up. A second tester, a model, polled the lock's mark each 3 ms beside `TestChangedHostFiles`. At a load of 160 to 185 on 32 cores the lock was passed six times in 45 s, for up to 9 s. The one scenario that lost its number did so inside such a span.
Waiters took two seconds in the same hands for a stopped holder, and a saturated host makes a running one as slow. That fits the mounts of other tests' actors without a second `/run`, which no committed test makes. The taker of that one number was not traced.

**Fix.** A holder touches the lock four times a second, for up to 15 s. Waiters, also those of the last release, already wait on while the lock's change time moves. A stopped or frozen holder is passed as soon as before.
To look up the holder's state in `/proc/locks` was rejected: a frozen process shows as sleeping, and so does a slow one.

**Cost.** A holder that hangs in the kernel delays its machine's other starts once, by up to 19 s in place of 2.

**Left.** A new sandbox's own four mounts are made without privilege, and show no sign of life. Other software's mounts remain as above.

**Test.** `TestASlowHolderIsPassedOnlyOnceItsSignsOfLifeEnd`.
