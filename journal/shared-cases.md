# The reproductions of the bugs of 3e6ac60

There are 178 cases, written against 3e6ac60 or against earlier releases, and 28 more written against 235eed42. Each run had six to ten at a time, on 6 to 32 cores.
A case that passes does not close its bug's whole kind: each bug's file says what is left, and the README lists what is open.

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
