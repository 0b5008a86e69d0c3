# Tests that failed by chance

The first two each failed once in a full run at a load of 150. In both the product was right and the test was wrong.

## `TestCallsLeaveAFailingEndpoint`

**How it showed.** "The failing endpoint got 2 calls."

**Cause.** A read that has no answer after 20 ms also goes to a second server, and the loser is called off. The client had never heard the first server fail, so it asked that one again.
With a server that takes 50 ms to fail, the test failed on demand.

**Fix.** The test first reads from one server at a time until a call has failed. None of the 50 ordinary reads after that may reach that server. It passes with the slow server too.

**Review,** by someone who did not write it. The cause fits, and the count is stricter: exactly one call, where none or one passed. The failure now comes from a patient read, so the test no longer shows that an ordinary read's failure is remembered or retried.

So all its reads are ordinary again. Waiting for one of them to fail hung once in 200 runs, since the failure of a second request is not returned; the test now also takes the client's probe as proof that it has heard.

## The cross-check of sleeping threads, in `TestState/waits`

**How it showed.** A cut had read a sleeper in a timed `futex`. The cross-check stopped it, and found `ETIMEDOUT` in its registers.

**Cause.** The pause took 170 ms, and the timeout came between the last look at the thread and its stop, before it had a processor again. A real cut that stops a sleeper so near its timeout is repeated.
The cross-check, which only tests run, cancels that rule so that it can compare anything at all. The window is a few microseconds wide, and was not forced.

**Fix.** The cut is repeated if a sleeper's call has really returned and its timeout or a packet explains that. Any other difference still fails.

**Review,** by someone who did not write it, by reading. The cause fits: `rouseAny` marks such a cut as spoilt, and only the cross-check clears that mark. A sleeper that is still in its call is compared as before, and so is one that returned with nothing to explain it. Two things are lost, in that rare cut alone. Its repeat is not cross-checked, as only every other try is. And a sleeper that a packet could wake is excused whatever its call returned; since then `EINTR` is not.

## `test/clustertest` on a starved machine

Seven of its tests failed together, within two minutes of one run of 650a8e9: `TestCallsWaitThroughAFailover`, `TestARestartWithoutTheStoreKeepsItsActorsRunning`, `TestAMoveOutlivesItsLeaderOnce`,
`TestAShutdownDrainsAndARestartDoesNot`, `TestFailoversOutlastEtcdsQuota`, `TestLateRepetitionsChangeNothing` and `TestAGatewayFollowsAMoveThatNoControllerTellsOf`.
A dozen other local clusters ran beside it, at a load of about 260, and the package took 128 s where it usually takes under 40.
The messages are those of lapsed leases and a lost etcd leader.

**Cause.** One process holds all the roles of these clusters, with leases of 1.5 s. A real role [raises its priority](../priority.md), and this process did not: it had a part of one ordinary session's share, beside clusters whose sessions each weigh 28.
The seven were run once each way, on two processors:

| Beside them | Priority | Result |
|---|---|---|
| Nothing | Ordinary | Pass in 23 s |
| 24 spinning sessions | Ordinary | Four fail, and the rest have not ended after 200 s |
| 24 spinning sessions | As a role's | Pass in 24 s |

**Fix.** The process starts a session and raises itself as a role does. No limit, timing or workload changed. The whole package then passed beside the 24 spinners.

**Review,** by an independent tester, by reading. The change to `test/clustertest` touches no assertion, limit or workload. In its own session the process no longer gets a terminal's Ctrl-C, and ends at `go test`'s timeout at the latest.

`TestADrainDoesNotWaitForAnotherWorkersHead` failed in 5 of 24 runs with "work may have been lost". It was given a wait of 3 s, which has been taken out again: the fault was [the leader's](a-held-call-stays-in-doubt.md).

**Not all of it.** After the change of priority, `TestLateRepetitionsChangeNothing` failed once more, beside seven other clusters at a load of 200: a call was told that the leader was changing. It took 63 s in place of 2.
In that minute three of the package's etcds, which sync nothing, let calls time out, and another package's cluster took 75 s to start. So the machine stalled for seconds, perhaps on its disk, which was not measured.

**Its cause** was the test's. A stall of over 3 s lets the leader's place lapse, and a call that is under way is rightly told to try again. The test called without the client's repetitions, and took that for the call's answer.
The controllers do not stay without a leader. With the test's process stopped for 4 to 20 s, the next term began within a second of its going on, and three real controllers that were stopped that long answered after 0.07 to 0.36 s.
So the minute was the machine's. The test now repeats a call that gets `unavailable`, under the same id, and compares the cluster's state once the workers are heard again. Its calls and assertions are the same.

| One stop of 5 s, at a random moment | Failures |
|---|---|
| Before | 14 of 36, with the messages of all three earlier failures |
| With the repetitions | 3 of 48: a worker was still `unreachable`, or `draining` for `drained` |
| With both | 0 of 60 |

**Review,** by an independent tester, by reading. The calls, their ids and the comparisons of answers and state are unchanged. A repetition that acts again still changes an id, a state, a node, an epoch or a generation,
and no wait undoes that. A drain must now end in something other than `unavailable`, where its end was ignored. The test no longer fails if a call gets a needless `unavailable` that passes within a minute, which every client repeats. It passed 15 times on a loaded machine.

## `TestARepairKeepsThePlacesInDirectories`

**How it showed.** "The entries of plain have moved", once, at a load of 150.

**Cause.** The test read each directory with one `getdents`, which returns early when a signal is pending, and Go signals its own threads. Under a stream of signals, 131 of 3,000 such reads of 2,000 names were short. That this was the failure is inferred: the test printed no lengths.

**Fix.** It reads to the end, and compares the same bytes.

**Review,** by an independent tester, by reading and with five runs. It is as strict: it still compares every entry with its place, and a short read can no longer hide the later ones.

## Tests that restart a worker under a lease of 5 s

None has failed. An independent tester held the worker for 9 s before its restart, in the four tests of `internal/cli` that do so around a recovery and in `TestWorkStaysAtRiskThroughARestartWithoutTheStore`. Each passed twice:
with one worker nobody takes its actors over, so the lease's end changes nothing.

## A cut of two hundred traced processes

`TestAClockReadingOfATracedThreadIsOfOneHost` ran into its cut's 60 s at a load of about 150, and took 27 to 47 s on other busy runs. Stack samples showed why: it had one traced child for each instruction of a clock reading.
Every stop borrows each traced thread from its debugger in turn, which took 1.3 to 1.9 s for all, and a first cut meets new processes in several brief stops, with as long a rest after each.
That cost is a long pause of the kind that the known issues list, and not what the test is about. It now deals the same instructions to actors of 40 children each.
The first such form passed with the fix taken out. It ended at the first child that had returned, but a reading begins again at each tick, so a lucky child can return before the others have reached the last instructions.
It now goes on until most of a batch have returned, and failed 3 runs of 3 without the fix.

## One read of a pipe that was still empty

`TestATerminalsOutputOutlivesACopierThatIsKilledBeforeItReads` passed two full runs on a saturated machine, and failed 286 of 300 on a quiet one, with "l" for "last".
Since a terminal's read is [sized by what waits](inventory-a8-trailing-0xff.md), one that begins on an empty pipe takes one byte and leaves the rest. Under load the test's writer came first.
The test now reads to the pipe's end, which also shows that nothing comes twice.

## A first cut that copied all that had been loaded

`TestWhatIsDiscardedDuringALoadStaysZeros` failed once in four runs of `make test`: its first cut wrote 17 MB, where 2 MiB are allowed. That is the safe way out when tracking cannot be taken up at the end of a load, whose error `adopt` drops.
Some 300 runs of the test alone, 48 beside a storm of forks, and four of the whole package with that error printed did not show it again.

Two causes fit, and neither is shown. The five stops of 50 ms may all have been late; one such stop was seen. Or a child that the worker had just started still held the loader's userfaultfd, which gives `EBUSY`; the storm of forks was to provoke that, and did not.

Each was then made on purpose, and each gives that failure: a copy of the descriptor gives 16,961,536 bytes. Which of them the suite met is not known. With the errors printed, 230 ends of loads at 32 tests to four cores had six failed stops, and no `EBUSY`.
Go lets go of its fork lock when the child begins its `exec`, before the descriptors are closed, so holding that lock did not close the gap.

- The mappings are now unregistered from the loader's userfaultfd, whoever has a copy. That stop no longer keeps the worker from forking.
- The stops go on for 3 s, and their limit grows as a cut's does. The first cut would have needed as long a stop. An error is logged.
- A process that had ended failed the step for all the others, which reading showed. Each address space now stands alone.

`TestACopyOfTheLoadersDescriptorCostsNoFullCut` and `TestStopsThatFailAtTheEndOfALoadCostNoFullCut` failed three runs of three without these.

## A move that lost an overlay's device number

`TestUpgradeLosesNothing` failed once at f0352254, while `make test` ran beside `make test-long`. The source took 1.2 s to end its instance after the commit. The target then got the volume's number, but not that of an overlay,
and turned the actor away. It ran again on its source, and `move` reported that it had not stayed.

The log was gone, but 1.2 s is the second for which an end waits for a number that it cannot plug. Two ways lead there, and which it was is unknown.

| Way | Shown by | Fix |
|---|---|---|
| Actors may now make IPC namespaces, and each comes with a file system, under no lock. A number is free from its overlay's end until the whole batch is plugged: up to 10 ms on a calm machine | `TestANumberOnItsWayBackGoesToNoStranger` | The end first frees four numbers below the pool's. The kernel gives strangers the lowest, so they get those |
| Since a158d8a0 an overlay with a late user ended outside the lock, where any of Stet's mounts could get its number. That had been judged from a suite with no late user in 591 ends | Logging in two cluster tests: 2 of 42 ends had one | The end keeps the lock for them for half a second, and watches with `ustat` |

Neither closes the gap: a number is the lowest free one for the microseconds before it is plugged or used. So the refusal changed too. It is there to find a better machine, but a move whose source has ended has only this one to go back to.
Such a move now stays, with a `devices` event. `TestAMoveThatLosesADeviceNumberStays` takes the number on purpose: it failed three times of three before, and passed ten of ten after.

## A crashed worker that came back too late

`TestARestartedWorkerSavesAnImagesActorAgain` failed once, as a whole suite began at a load of 180: the new worker found its actor taken over. The lines that would say why were cut from the log.
252 more such restarts passed at that load. From the kill to the new lease takes 0.25 s, as it did at 97aa57b2, and a worker that then took 3 s to find its actors kept them.
So we infer that its start outlasted the second that was left of its lease, after which a failover is right. The test now has a lease of 5 s, with the same assertions. About twenty others kill a worker under the default lease.

## A mount that was busy after a restore

Both cases of `TestMounts/pinned` once got `EBUSY` from `umount`, in the same second. A restore waited for the worker's forks after it had closed its copies of descriptors, but closed its handles of files and mounts later still.
A fork in between kept those until it executed. With a fork put there on purpose, and frozen for 0.7 s, 7 of 8 runs failed so. The wait now comes last, and 8 of 8 passed. `TestARestoreWaitsForForksAfterItHasClosedTheActorsFiles` holds the lock of forks, and fails on the earlier order.

## A change of key that was complete too soon

`TestAnActorUnderADeletedKeyComesBackWithThatKey` once found its actor under the old key after a new leader had called the change complete. The last leader had known better, but only in memory.
A leader now stores the choice as incomplete before it goes over the heads, and the test has its first order again. Reading the code showed two more ways to forget:

| Way | Fix |
|---|---|
| A leader that rebuilds the index reads such a head, and dies in the 200 ms before it stores that. Its successor has the record, and reads no head. | A term that begins without a whole index stores the choice as incomplete before it calls the index whole. That costs one more pass over the heads. |
| A head is found under another key after a pass has gone by it, and the pass's end clears the finding. | Findings are cleared as a pass begins. No test forces this one. |

Heads go back only with a recovery of the store, which has them all checked again, or with a backup, which takes the choice back too. One that is put back by hand is unknown until it is read.

## A spool's room

`TestASpoolGivesItsRoomToActorsFiles` wrote 135 MiB. The writer gets 99 beside the spool, and within two seconds of its removal 134 to 135. The last bytes came only after one or two rounds of 30 s, probably those of writeback. After two, the leader had moved the unsaved hot actor by itself, and the test's own move failed.
Version 6 takes about 1 MiB more of that disk, which was not traced, and so needed the second round. The test now writes 120 MiB, which still fit only without the spool.

## Tests that crash a worker under the default lease

At a load of 150, `stet fault restart` took over a second in seven of about twenty calls, which is all that such a lease is sure to have left. Eleven such tests were given a lease of 5 s, and that was undone: two second readers found that they would no longer see a recovery of 1 to 4 s. So they can still fail on a machine that stalls.
One cause was the local cluster's own: a role was started at most once a second, also after a kill. Now it is started at once. At a load of 100, restarts in quick succession took 485 ms at the median, against 610. Giving the keeper a role's priority changed nothing (410 against 430), and was dropped.
`TestARestartedWorkerSavesAnImagesActorAgain` has the default again, and excuses only a failover after a restart that it has timed at over a second. Its first form timed an `exec` too, which waits through any failover, as a second reader saw. Skipping every test at such a restart was tried: it skipped tests that would have passed, and failed those with goroutines under way.

## Two volumes that removed one device

`TestARestoreThatInsistsGetsItsDeviceFromASlowOlderCopy` found its device's node left, in one of 20 runs at a load of 200. It had not waited for the older volume's end. By reading, both then removed the device, and the kernel tells the second that it is gone before the node is.

## A first cut that fell between two sleeps

`TestAnExitBehindAStuckCheckpointIsRolledBack` gave up in 2 of 18 runs, waiting for a checkpoint that is stuck on the store. Its first cut had found no `sleep` running, so each later one failed earlier, at storing that executable.
A `sleep` now runs before the first cut. The assertions are the same; no second reader has seen the change.

## A mapping that one cut had not tracked

`TestOneMremapOverTwoMappingsFailsAndLosesNothing` failed once under load, because its `mremap` succeeded, as it would outside Stet. It did not repeat in 60 runs.
The test took one cut for the start of tracking. By reading, a cut may miss a new mapping, and then counts all of it as written. A first stop that is given up does that, but it was not traced here. The limit of 2 s on the look was a wrong guess, as the test took 1.6 s.
The programs now cut until `smaps` shows the mapping as tracked. The assertions are the same.

**Review,** by a model that did not write it, by reading. The wait sets up what the test had assumed, and the test still fails if tracking never begins.

## An excuse that could not be reached

`TestARestartedWorkerSavesAnImagesActorAgain` failed once at a load of 150. Its restarted worker found the actor taken over, probably as the restart had outlasted the default lease; the log does not have its time.
The test excuses a restart that it has timed as too slow, but first waited for a checkpoint and another node. Neither can follow a takeover, since the test has deleted the manifest.
It then reached that excuse, and so was weaker: a takeover after a restart of over a second was skipped.

**Review,** by a model that did not write it. The excuse was also too narrow. It timed the restart until the worker listened, and a worker opens its lease only after that.

**Fix of the kind.** Sixteen tests of `test/e2e` were run with the worker held for 3 s before each crash, and nine of them for 7 s. Two failed: those of the feed's counts and of outbound rules.
They, this test and `TestActorsOutliveTheirWorkerTheirStoreAndTheCluster` now use `CrashWorker`, which cordons the other worker meanwhile and demands the same instances. All four pass with the hold of 7 s, under the default lease and with no skip.
The feed may then have a further `running` record of that instance.

The speed of a restart is left to `TestACrashedWorkerIsBackWithinTheDefaultLease`, which has no cordon. Three restarts must keep the actor, and none may lose it whose new lease was stored within a second.
Each waits out the 5 s of a lease's first grant, within which the earlier restarts in a row had fallen.

## A loss that a new leader did not tell of

`TestANewLeaderDatesTheLossOfASuspendedActor` once got a success in place of `aborted`. Rollbacks are dated by the agreed time, which all clusters in that process share and a parallel test puts a day back.
The tests of that file now run alone, with the same assertions. That hid [a fault of the product](a-wall-clock-hides-a-rollback.md), which is now fixed. No second reader has seen the change.

## A day that every cluster lost

`TestALeaderWhoseClockIsAheadRemovesNoActor` puts the agreed time of its whole process a day back. Pins, the feed and retention go by that too. It now runs alone, and resets it.

## A move that never began to wait

`TestCommandsReachAnActorWhoseMoveWaitsForTheStore` failed once in 30 runs. A run returns before its instance has opened its writer. If the store goes first, the move is rightly refused.
Waiting for `moving` before the store went only narrowed that: with the opening delayed by 300 ms it still failed, as the only test of its package.
It now takes a checkpoint, and has its first order again.

## Connections that were not yet full

The program of `test/e2e/stranded_test.go` closed its connections once they had taken nothing for a second. After a stall of their path all its bytes could still leave, and the exit was rightly a success.
No such failure was seen, but with that wait set to zero two cases of two failed. It now also waits for twenty echoes over that path, and both pass with zero.

## A mounting that a stranger could keep alive

By reading, any new mount namespace on the machine could copy the first mount of `TestEachMountingOfAVolumeHasItsOwnName`. The second would then have had its name. Its mounts now have no path.

## Three in one full run at a load of over 200

| Test | Cause | Fix |
|---|---|---|
| `TestProvisionalCutsReachTheStoreByEveryWay` | A restart outlasted the lease. The follower's cut raised the generation while the actor was still starting, so `suspend` was rightly told of the loss. | It also waits for `running`. As before, a takeover passes for a restart. |
| `TestANewIndexWaitsForAnEmptyWorker` | The worker was also cut off from the store, for long enough to say so. | It is cut off from the controllers alone. |
| `TestNoRepetitionReachesANewActorOfTheSameName` | By reading, its link was down for longer than the TypeScript client's 30 s. | None yet. |

## Suspects that were left alone

| Test | Why |
|---|---|
| `TestProtocol/together/busy` | Timing picks only the order of use and pause. It passed 60 times with the use swept across the pause. |
| `TestAVolumeStaysMountedThroughTwoContainers` | Its 300 ms decide whether writes are under way, so a stall can only make it easier. |
| `TestAPutToAnOverflowingGroupWaitsForASecondZone` | Its sleep only gives a wrong answer time to come. |
| The two newest tests of a retiring egress node | Their sleeps are least distances, and the node counts silence in its own steps. |

`TestTwoControllersFromBackupsCostNoActorAnything` allows each controller one restart again, and passed 30 runs.

## Clients that gave up before their actor was replaced

`TestNoRepetitionReachesANewActorOfTheSameName` failed once at a load of 200, where replacing the actor and restarting three controllers outlasted a client's 30 s of patience.
It is now weaker: after 25 s of that silence, a client may also end for want of an answer. The new actor must still be untouched.

## Three of the host's packages at a load of 300

| Test | Cause, by reading | Fix |
|---|---|---|
| `TestAStrangersLastingMountCostsTheNumberAndNoMore` | The stranger got a lower number that had just come free, and not the released one | It mounts until it has that number |
| `TestDeletedInodesComeBackAndDoNotLeak` | A child that a parallel test had forked still held the file at the cut | It runs alone |
| `TestAKilledWorkersNumbersComeFreeOnlyUnderTheLock` | Either another program's mount took a number, which is a known issue, or an overlay ended late | None. It has failed once |
