# The reproductions of the bugs of 3e6ac60

There are 178 cases, written against 3e6ac60 or against earlier releases, and 28 more written against 235eed42. Each run had six to ten at a time, on 6 to 32 cores.
A case that passes does not close its bug's whole kind: each bug's file says what is left, and the README lists what is open.

## At version 7

There are 409 cases by now. A model that had written none of this version ran them, on about two cores of its own and at a load of 20 to 1,170.
**376 passed at once, 17 passed at a later try, eight never passed, and eight no longer compile.** None showed a regression of the product.

| Commit | Cases |
|---|---|
| cf52f31b | About the first 100 to end, among them `left/` and `images/` |
| 15aed6ec, which mends the tracer's standstill | About 270 more |
| 6c03bdd6 | 15 second tries |
| b3655e5b, the final product but for one condition | 59, of which 56 passed: `images/`, 12 of `left/` five times each with no failure, the 12 Go cases, the ten that should run alone, the last unrun ones, and further tries |

So about 350 cases have not run on the final product. The ten that should run alone ran five at a time, beside the checker.

These never passed:

| Case | What it said | Cause |
|---|---|---|
| `rebooted-store-waits-for-a-dead-fellow`, `checkpoint-ends-a-lingering-close`, `mount-ids-change` | They failed | Each is a row of the known issues, the last as `mounts-get-other-ids.sh` |
| `checkpoint-kills-swapped` | The host has no swap | The machine. It is the one case of `left/` that did not run |
| `fsck-stops-at-damage` | No large blob | It is outdated, as at eef90c09. It was not ported again |
| `first-node-of-a-zone-gets-everything` | The store did not form, and then no result in 20 minutes | Probably the load: it needs 12 nodes and 14 minutes |
| `running-but-stuck-without-store` | The files had loaded before the cut | It missed its moment, at a load of 500. It had one try |
| `upgraded-hot-actor-is-never-saved-again`, from d18bb8b5 | Twice, the actor did not outlive its worker's restart | Not found. A copy that would have kept the logs passed on b3655e5b. Our guess is a restart that outlasted the lease |

These passed later. That does not show the cause where the table says "probably".

| Case | What it first said | Cause |
|---|---|---|
| `update-hangs-with-the-old-workers-disk` (failed), `image-after-worker-restart` | No progress for minutes | Probably the standstill: a tracer held three of their cores in those minutes |
| `corrupt-volume-after-late-close`, `richer-worker-strands-actor`, `emptied-store-stays-full` (all failed) | The case's own timeout of 15 s, 30 s or 20 minutes ended a call | Probably the load |
| `one-full-disk-stops-groups` (failed) | One actor was not saved for 30 s | Probably the load. A copy that kept errors had none, but ran out of time |
| `package-deletes-paused-sandbox` | Its sandbox was gone | The load: creating it took 9 of its 10 s |
| `deleted-while-read-ahead`, `busy-actor-starves-calls`, `drain-model-stream`, `direct-reply-after-a-half-close-never-arrives` | Too few generations, a busy machine, or a mock that did not listen in time | Probably the load |
| `allowed-alias-stops-resolving`, `one-cut-off-etcd-member-stops-failovers` | No Netty, no etcd | They passed once those were installed |
| Three of `upkeep/` | No previous release | They and a fourth are written for 235eed42, whose nodes no longer run beside these. All four passed with d18bb8b5 as `OLD_STET` |
| `death-in-a-store-outage-drops-the-followers-cut` | The actor does not run ahead | It is outdated: it looks for a follower's cut on disk, which is now in memory. Only a copy that asks `inspect` has passed |

The eight Go cases that use deleted names are [those of ea6b6063](#at-ea6b6063-and-2106aa8a). They were not ported again, and each still has its test in the repository.

## At eef90c09

A model that had written none of the fixes ran 204 of the 206 on 6 saturated cores, at a machine load of 80 to 890. The two that put 5cecbc3's nodes beside today's are retired.
**All 20 Go cases passed. Of 184 shell cases, 173 passed, four failed and seven could not run.** Two Go cases were cut short by a mistake in the runner, and started again.

Each of the eleven was then run once more, one at a time, on d3cee805 or (the last two) 6e8de739, and passed. That does not show the cause where the table says "probably".

| Case | What it said | Cause |
|---|---|---|
| `spawn-on-fifo`, `start-times`, `many-watches` (failed), `traced-process` | A move, a failover or a start made no progress for up to 183 s | A bug, fixed in 03d97385. A hung worker of another cluster held the machine's lock on user ids in those same three minutes |
| `connections-use-up-worker-descriptors` (failed) | One of the neighbour's 8 checkpoints took over 10 s | Probably the load. The worker had 130 threads, and never ran out of descriptors |
| `idle-after-new-leader`, `repeated-update-acts-again`, `dns-starved-by-neighbour` | A step of the set-up failed or came too late | Probably the load |
| `fsck-stops-at-damage` | No large blob | The case was outdated, as packs now share files. Its port finds the same place on each node by its content |
| `one-full-disk-stops-groups` | Only 218 of 320 checkpoints in 300 s | The load. Alone it takes 77 s |
| `restart-with-one-store-down` | Only 6 restarts were quick | The load. Alone it had no failover in 12 restarts |

The eight Go cases listed further down were ported again, with no change to a limit or an assertion.

| Also on eef90c09 | Result |
|---|---|
| `test/check/earlier.sh` from ddd961b, 5cecbc3, 3e6ac60 and 235eed42 | All opened whole |
| The examples of 235eed42's manual, with its packages and with today's | Passed |
| The checker's `upgrade` and `upgrade-reversed` from 235eed42, seed 1799442614, on the same cores as the cases | **Both failed**, with pauses of 115 and 148 ms at p99. Neither broke another rule. Alone on those cores, at 6e8de739, `upgrade` had 87 ms and broke no rule, but was ended during its last checks |
| The ten end-to-end tests that take `-old`, with 235eed42 | Nine passed. `TestAWriteWithoutAnOffsetOutlastsItsWorker` **failed** since the write succeeded: it wanted the error of a still older worker. It now requires the whole write with either binary |

## At ea6b6063 and 2106aa8a

A model that had written none of the fixes looked for regressions, after about 80 fixes and the splits of `controller`, `snapshot`, `store` and `tracee`.
It ran all 190 on ea6b6063, beside other test suites, at a load of 100 to over 1,000. **186 passed, none failed, and four could not run.**
The ten that should run alone ran one at a time, but beside the rest.

| Case | What it said | Cause |
|---|---|---|
| `amx-is-never-saved` | This processor has no AMX | The machine. So this run does not show that fix |
| `update-on-old-worker`, `limits-dropped-by-old-leader` | `upgrade store-1` | They are retired: they put today's nodes beside those of 5cecbc3, which is no longer supported. The new store node stays `catching-up`. With `STET_OLD` set to 235eed42's binary, the first passed on ea6b6063 and the second on 2106aa8a |
| `restart-with-one-store-down` | Only 2 restarts were quick | The load: see below |

The 177 that neither run alone nor are in that table were run again on 2106aa8a, nine commits later. **All 177 passed.**

`restart-with-one-store-down` needs 8 restarts of under 500 ms, so slower restarts would hide as "could not run". To rule that out, a copy that prints each time ran on both binaries at once, at a load of about 200:

| Binary | Median of 20 restarts | Range | Under 500 ms | Failovers |
|---|---|---|---|---|
| 235eed42 | 632 ms | 370 to 986 ms | 3 | 0 |
| 2106aa8a | 608 ms | 446 to 1,181 ms | 4 | 0 |

Neither has a verdict by the case's own rule, but none of the 40 restarts caused a failover.
The case itself was then run once on 2106aa8a, after the other cases had ended, and passed: no failover in 8 restarts.

Eight of the 20 Go cases no longer compiled, and ran as copies outside the repository. Only names and imports changed in them, and no limit or assertion.
The repository has a test on the subject of each. They were matched by name, and not compared line by line.

| Case | In the repository |
|---|---|
| `tracer-on-main-thread` | `TestNoOtherGoroutineGetsTheMainThread` |
| `warm-waits-for-each-piece` | `TestThePiecesOfALoadGiveWayOnlyOnce` |
| `fenced-collector-after-rollback` | `TestAFencedWriterCollectsNothingThatARollbackKeeps` |
| `fenced-writer-sweeps-after-recover` | `TestAWriterThatARecoveryHasFencedDeletesNothing` |
| `host-file-parts-overwritten` | `TestAFailedUploadWritesNoWrongPartOfAHostFile` |
| `recover-loses-pin` | `TestARecoveryPutsLostPinsBack` |
| `skip-reuses-first-generations` | `TestSkipMovesPastTheNumbersOfAHeadThatHadNoGeneration` |
| `snapshot-never-catches-up` | `TestOneSnapshotIsEnoughHoweverSlow` |

## At b960b87

One of the developers ran all 178 once, beside the four clusters of [the promise check](promise-check.md), which took the load from 100 to over 1,000. **176 passed, and two failed.**

| Case | What it said | Cause |
|---|---|---|
| `move-stuck-in-last-commit` | The actor took no command for 90 s | [A bug](bugs/calls-wait-for-a-move-without-the-store.md), fixed in ef27f59 |
| `device-numbers` | Its program's next stage had not begun within 30 s. The stage before had its right result | Probably the load. That was not shown |

Both passed when they were run once more on b960b87, to look for the causes; the first then missed the moment that it aims at.

Three fixes followed: check-20, check-21 and that bug's. On ef27f59, which has them, only `move-stuck-in-last-commit`, `exit-stuck-without-store` and `running-but-stuck-without-store` were run. They passed.

## At d6c919e

Someone who wrote none of the product ran all 178 once, at a load of 40 to 585. **177 passed, none failed, and one could not run.**

`restart-with-one-store-down` ended with "only 1 restarts were quick", so that run has no verdict. It judges only restarts that take under 500 ms, and needs 8 of its 20.
The one that it judged caused no failover. It is one of ten cases that should run alone, but all ten shared the machine with other work, and this one with the four clusters of [the promise check](promise-check.md#the-check-at-e2fea18).

It was run once more, on e2fea18 after those clusters had stopped, and passed: no failover in 12 restarts.

No other case was repeated, or run on e2fea18, which then changed drains, calls on a suspended actor, `logs -f` and the Python package.

## Earlier

All 178 passed on 0dbd452 in one run, at a load of up to 330. They had all passed on b619972 too. On 548d0bf, `exit-stuck-without-store` failed: see control-3.
