# The check of every promise after the fixes to 3e6ac60

Someone who wrote none of the product recorded what clients sent and got back while nodes failed, and held that against the promises
that 3e6ac60 made. Each node was its own process on one machine of 32 cores. Other work kept its load average between 130 and 430.
Fixes landed all through the first round, so each of its runs has its own commit. [The second round](#the-second-round-at-03f29db) has 1,205 faults on one commit, 03f29db.

No run of either lost an acknowledged generation, or had a torn cut, a second committer, wrong bytes, a false success or a stuck actor.
Four new, smaller faults were found: check-1, check-4, check-5 and check-7 below. Fixes of the first two have landed since.
The sections up to "Verdicts" are of the first round. [The last section](#1926-faults-on-b3655e5b) has the newest verdicts, and the faults found since are in their rounds.

## Runs

"Go" is `test/check`. "Python" is a second checker outside the repository, whose clients also use the packages, `cp`, `logs -f` and quotas.

| Checker | Seed | Commit | Faults | Pause, p99 | Result |
|---|---|---|---|---|---|
| Go | 9201 `--direct` | ee5795c | 101 | 44 ms | Passed |
| Go | 9300 | ee5795c | 103 | 48 ms | Passed |
| Go | 9202 | a19c70d | 100 | 37 ms | Passed |
| Go | 9203 `--direct` | d19484e | 100 | 33 ms | check-3 |
| Go | 9204 | f664930 | 100 | 36 ms | **check-4** |
| Go | 9600 | a57e60e | 102 | 33 ms | Passed |
| Go | 9205 `--direct` | 4fa58ad | 101 | 35 ms | Passed |
| Go | 9601 `--direct` | 45a73a0 | 101 | 36 ms | **check-4** |
| Go | 9206 | c4c3a3e | 101 | 36 ms | Passed |
| Go | 9602 | c4c3a3e | 109 | 37 ms | Passed |
| Go | 9603 `--direct` | 6a4bc70 | 100 | 36 ms | Passed |
| Go | 9207 `--direct` | 0ff684b | 100 | 32 ms | Passed |
| Python | 9100 | ee5795c | 63 | 48 ms | check-3 |
| Python | 9101 `--direct` | c09f38f | 76 | 50 ms | Passed |
| Python | 9102 | d19484e | 106 | 49 ms | check-3 |
| Python | 9103 `--direct` | 48358ec | 83 | 37 ms | Passed |
| Python | 9104 | 77e7fdd | 85 | 46 ms | Passed |
| Python, `--bandwidth 3MB` | 9150 | 45a73a0 | 60 | 46 ms | Passed |
| Python | 9105 `--direct` | c4c3a3e | 126 | 41 ms | Passed |
| Python | 9106 | d8b3aeb | 88 | 42 ms | Passed |
| Go, the new stories | 9401 | d00bf6d | 40 | 40 ms | **check-1** |
| Go, new stories and `two-disks-lost` | 9402 `--direct` | c4c3a3e | 46 | 35 ms | **check-5** |
| Go, `leader-cut-off` | 9403 | 0ff684b | 30 | 82 ms | Passed |
| Go, `controller-planned-restart` | 9404 `--direct` | 0ff684b | 25 | 40 ms | Passed |
| Go, the stories of stores' disks | 9503 | 6c3d9a7 | 15 | 40 ms | Passed |
| Go, `upgrade` | 9501 | d19484e | 13 | 38 ms | check-2 |
| Go, `upgrade-reversed` | 9502 | d19484e | 13 | 35 ms | check-2, check-3 |
| Go, `upgrade-reversed` | 9504 | c8f4c89 | 13 | 32 ms | Passed |
| Go, `upgrade` | 9505 `--direct` | c8f4c89 | 12 | 31 ms | Passed |

That is 2,112 faults: 1,218 drawn at random by the Go checker, 687 by the Python one, and 207 in chosen stories.

The random Go runs from commit f664930 on have the errands and planned restarts that this check added.

| Directed run | Commit | Result |
|---|---|---|
| `earlier.sh` from ddd961b and 5cecbc3, after `down` and after a kill of every node | d00bf6d | All opened whole |
| The same from 3e6ac60 | d19484e | All opened whole. A first try failed in its set-up: 3e6ac60 refused, as documented, a fork with an open database beside its parent |
| `go test ./test/e2e -run 'Upgrade\|MixedReleases' -old` 3e6ac60: both orders, with a worker replaced in place | d19484e | Passed |
| `directed.sh` | 2f926f0 | All six kept |
| `plant`: `files-after-memory`, `gateway-resends`, `no-epoch-test`, `swap-without-pack` | d19484e | All caught. The other planted bugs were not run |
| The errands against 3e6ac60 | | Five of nine found their bugs: resets, the early reply, the download, forks for tasks, the removed directory. Those of updates, the slow reader and deleted files found nothing in one calm try |
| Tests of the project that are named below | a57e60e | Passed |

## Findings

**check-1: a move reports a loss that did not happen (A7).** Seed 9401. Two stores died during the last commit of a move, and its target had a planned
restart. When the store was back the source handed the actor to the lease that the target had just closed. The move failed with "lost its instance on
worker-4 and was rolled back to generation 222, which undoes up to 15.5s of work". The old instance had answered write 835, and the new one began from write 835.
73790d8 is meant to fix it. This check did not force that timing again.

**check-2: the first upgraded worker has no successor.** Seeds 9501 and 9502. Some actors need format 4 once a new worker has saved them, so their moves
are refused until a second worker is new. The last release had the same limit. The judge now allows that refusal while exactly one worker is new.

**check-3: failing runs that show no new fault.**
- Seeds 9203 and 9502: connections stood still for 10 s in moves that followed each other (C6). For two minutes a sandbox took up to 10 s to start, and not
  the usual 0.3 s, in three clusters at once. One of them still ran only 3e6ac60. What slowed the machine was not found.
- Seed 9100: the Python checker did not yet know `generation_unknown`. It now takes that answer only near a fault of a store or controller, and the record then passes.
- Seed 9102: an `exec` that began as all three controllers were restarted failed at once with "no controller answers". A client does so on purpose if all refuse its first try. The rule was left as it is.
- Seed 9503 passed, but with one store disk of three full, `run` was refused for the whole minute. That node never counted as stuck, so the fullest node decided.

**check-4: a listing that outlasts its leader's term knows no generation (A4).** Seeds 9204 and 9601, both in `leader-cut-off`. The call succeeded with
`generation_unknown` for all 20 actors while the store was sound. Fixed in c8f4c89. That story then passed 15 times (seed 9403).

**check-5: connections are reset long after a `node recover` (C1).** Seed 9402, without an egress node. A recovery seals every lease. A worker that renews with the
leader finds that out only when it next turns to the store, here 65 s later at a controller's planned restart. It then takes a new lease and resets the
connections that it forwards. That cause is from logs and reading. Without a recovery, 25 such restarts changed no lease (seed 9404).

## Changes to the checker

Of the changes that came with the fixes, one was weaker than what it replaced: an answer with `generation_unknown` was dropped unjudged, where the old rule wanted
a fault of the store. That demand is back, and found check-4. It now also takes a paused controller, or a `down`, as a cause.
The others add stories, take an excuse away, or fit planted bugs to new code.

New rules: a planned restart excuses no failover, no failed command and no broken connection, and a dead store does not excuse a failover at a quick restart of a worker.

## Verdicts

"Record" means by the runs above. "Directed" means by the runs of the second table alone, without random faults.

| Promises | Verdict | By |
|---|---|---|
| B1 to B5, B9, B10 | Held | Record |
| B6 | Held | Record: at most 50 ms at p99 in the random runs, for actors of up to 400 MiB and 70 threads |
| B7 | Held | Record: seed 9150, and failed stores |
| B8 | Held | Record: the longest silence around a failover was under 25 s. Limit: check-2 |
| D1 to D10, D13, D15 | Held | Record. D4 erred the other way in check-1 |
| D11 | Held | Record: neighbours that take memory, processors, log or disk, or hold a pipe's lock |
| D12 | Held | Record |
| D14 | Held | Directed, for a few kinds of state: `directed.sh`, `TestStateThatCannotBeSavedShowsEverywhereUntilItGoes` |
| D16 | Held | Directed, with stand-in workers: the tests of shutdowns in `test/clustertest` |
| S1, S3 to S6 | Held | Record |
| S2 | Held | Record for wipes and kills. A local kill keeps unsynced writes, so power loss only by `TestAcknowledgedWritesSurvivePowerLoss` |
| S7, S8, S12 | Held | Directed: `TestAWholeZoneDownKeepsServing`, `TestNodesComeAndGoUnderLoad`, the tests of the probe |
| S9 | Not checked | No listing was compared under faults |
| S10 | Held | Record: `stores-fill-up`, `store-stays-full` |
| S11 | Held | Record for numbers, in four recoveries; `TestRecoverFromTheLastStoreDisk` |
| G1 to G3, G5, G7 | Held | Record |
| G4 | Held | Record, for upgraded connections and the sleeper's requests; the test of upgrades for plain ones |
| G6 | Held | Directed: `TestABrowserKeepsTenantsApart` |
| C1 | **Broken** | check-5. Otherwise held by the record |
| C2 to C5, C8, C10 | Held | Record. The reset at the end of `stop-timeout` was not tried |
| C6 | **Broken** on a saturated host | check-3; 3e6ac60 listed this fault |
| C7 | Held | Directed, inbound: `directed.sh` |
| C9 | Not checked | The recorded programs have pipes, and no inner connection |
| A1 to A3, A5, A6, A8, A9, A11, A12, A14, A16 | Held | Record. A1 not for `Suspend` and `Resume` |
| A4 | **Broken** before c8f4c89 | check-4 |
| A7 | **Broken** before 73790d8 | check-1. The figure is not otherwise compared with the lost writes |
| A10, A13 | Held | Record; `directed.sh` for the storage and for a `down` that fails |
| A15 | Held | Record: `leader-goes-in-drain`; `directed.sh` |
| A17 | Held | Directed: `TestEachTransferIsExactOrFails`, `TestFilesAreCopiedOutOfAnActorThatDoesNotRun`. Hostile archives were not tried |
| A18 | Held | Record, for Python. TypeScript and refused options were not checked |
| X1 to X6 | Held | Record. See seed 9102 |
| X7 | Held | Directed: `TestKilledCallersNeverUseUpTheSessions`, `TestAClosedOutputHangsUpOnlyAnUnnamedCommand` |
| L1, L2 | Held | Record |
| L3 | Held | Directed: `directed.sh` |
| R1 to R4 | Held | Record |
| F1 to F3, F5 | Held | Record |
| F4, F6 | Held | Record for the numbers; `directed.sh`, `TestCopiesOfACutDrawTheirOwnNumbersFromOpenSSL` |
| F7 | Held | Directed: `TestQuotasAndSharedActors`, `TestATemplateGivesNothingFromBeforeItWasShared` |
| T1 to T3, T5, T6 | Held | Record. T5 only for `--actors`; T2 not for streams |
| T4, T7, T8 | Held | Directed: `TestRevokedCredentialsOpenNothing`; the tests of outbound rules, processor limits and labels; `TestAnActorReachesNoCredentialNodeOrNeighbour` |
| P1 | Not checked | Only the state of B3, the errands and `earlier.sh` |
| P2, P4 | Held | Record |
| P3 | Held for `EINTR` | Record. Short transfers were not checked |
| P5 | Not checked | It needs different hosts. Only the refusal of format 4 was seen |
| I1, U1 to U3, U6 | Held | Record |
| U4 | Held | Directed: `earlier.sh`, and the tests of released formats. Images and patches of earlier releases only by those tests and the upgrades |
| U5 | Held | Record: four upgrades, two in each order; the test of upgrades. Limit: check-2 |

Of what the manual has promised since 3e6ac60:

| Promise | Verdict | By |
|---|---|---|
| A download is whole or fails; an upload goes on after an early reply | Held | Record |
| An actor whose lifetime is over takes no update, and a repeated one undoes nothing | Held | Record |
| A worker that is restarted while the store is away keeps its actors | Held | Record, but for the move in check-1 |
| The store serves while one disk is full or hangs, and disks that return keep their place | Held | Seed 9503, once each. New actors are refused beside a full disk |
| A program that forks for each task is saved and moved | Held | Record |
| `inspect` says when it does not know, and only then | As A4 | |
| The new limits on connections, queries, terminals and imports; a change of the store's key; the new rows of fidelity.md | Not checked | |

## The second round, at 03f29db

Six clusters ran at a time, beside the project's CI. The load average was about 200. No rule was changed, and no run was repeated.

| Checker | Seed | Faults | Failovers | Pause, p99 | Longest silence | Result |
|---|---|---|---|---|---|---|
| Go | 9801 | 252 | 297 | 45 ms | 19 s | Passed |
| Go | 9802 | 252 | 245 | 43 ms | 13 s | Passed. Its logs show **check-7** |
| Go | 9803 `--direct` | 253 | 272 | 40 ms | 22 s | Failed: **C6**, and check-6 |
| Go | 9804 `--direct` | 250 | 331 | 41 ms | 17 s | Passed |
| Python | 9810 | 83 | | 52 ms | 10 s | Failed: one `exec`, as in check-3 |
| Python | 9811 `--direct` | 71 | | 50 ms | 20 s | Failed: check-8 |
| Go, the stories of stores' disks | 9820 | 18 | 7 | 45 ms | 1.8 s | Passed |
| Go, `upgrade` from 3e6ac60 | 1 | 13 | 5 | 31 ms | 2.0 s | Passed |
| Go, `upgrade-reversed` from 3e6ac60 | 1 | 13 | 1 | 40 ms | 1.6 s | Failed: check-6 |

The four random Go runs have 1,007 faults and 38,655 acknowledged checkpoints. `earlier.sh` opened the data of ddd961b, 5cecbc3 and 3e6ac60 whole,
after `down` and after a kill. `directed.sh` kept all six. `plant` and the project's tests named above were not run again.

Four of the nine runs failed, with five violations:

- Seed 9803, C6: an actor's connections stood still for 10 s and timed out, in a move that took 21 s. It began just before an outage of the store, and then sandboxes took as long as 4 to 6 s to start in all four clusters. The README lists this fault.
- Seed 9810: an `exec` that began 0.4 s after all three controllers were wiped failed with "no controller answers", as in seed 9102.
- Seed 9803 and `upgrade-reversed`, [check-6](bugs/check-6-move-to-its-own-worker.md): the judge blames a move that had nothing to do for the loss at a later fault. The product was right.
- Seed 9811, [check-8](bugs/check-8-line-that-comes-again.md): the Python judge misses a mark that is in the log. The product was right.

No rule caught [check-7](bugs/check-7-far-end-waits-two-minutes.md): after a worker's death in a move, an egress node reset the far end after 120 s, where the manual says 6 s.

| Promises | Verdict at 03f29db | By |
|---|---|---|
| A4 | Now held | Record |
| A7 | Held in these runs | Record. A move whose target dies at the handover still reports a false loss, as the README says |
| C1 | Still **broken** | check-5 is open. No run here had a recovery without an egress node |
| C5 | **Broken** for the far end | check-7 |
| C6 | Still **broken** on a saturated host | Seed 9803 |
| B6 | Held | Record: at most 52 ms at p99 |
| B7 | Held for failed stores | No run had a small `bandwidth` |

The other verdicts by record stand.

## To repeat it

```sh
make build
sudo go run ./test/check --stet bin/stet --faults 500 --seed N
sudo go run ./test/check --stet bin/stet --faults 500 --seed M --direct
sudo go run ./test/check --stet bin/stet --stories two-disks-lost,store-disks-return,store-stays-full,store-disk-hangs
sudo go run ./test/check --stet bin/stet --from EARLIER_STET --errands=false --stories upgrade    # and upgrade-reversed
sudo test/check/earlier.sh EARLIER_STET bin/stet
sudo test/check/directed.sh bin/stet
sudo go run ./test/check plant files-after-memory gateway-resends
```

## After the last change of the store

Two changes of the store followed 03f29db. On 380e959, seed 9901 (70 random faults) and seed 9902 (34, in ten stories of the store) broke no rule. Neither tested promise 10.

## The third round

Someone who wrote none of the product, and none of the earlier checks, ran two clusters at a time while fixes landed. The load average was mostly between 100 and 600. No run was repeated.
No run lost an acknowledged generation, or had a torn cut, a second committer, wrong bytes or a false success.

| Checker | Seed | Commit | Faults | Pause, p99 | Longest silence | Result |
|---|---|---|---|---|---|---|
| Go | 11001 | 9dc3423 | 12 | 29 ms | 184 s | Failed: [check-9](bugs/check-9-locked-file-beside-a-hung-copy.md) |
| Go | 11004 `--direct` | 70e49c6 | 102 | 45 ms | 9.8 s | Failed: [check-10](bugs/check-10-revoked-streams-end-late.md), [check-11](bugs/check-11-a-freeze-shortens-transfers.md) |
| Go | 11008 | 94e11f3 | 100 | 61 ms | 18 s | Passed |
| Go | 11010 `--direct` | 3956979 | 101 | 55 ms | 11 s | Passed |
| Go | 11013 | 6c197f5 | 100 | 39 ms | 5.4 s | Passed |
| Python | 11007 | 34555b7 | 58 | 82 ms | 9.6 s | Passed |
| Python | 11009 `--direct` | b158a5a | 51 | 86 ms | 14 s | Failed: [check-12](bugs/check-12-store-error-without-a-code.md) |
| Python, `--bandwidth 3MB` | 11015 | ccd2ad3 | 46 | 51 ms | 9.6 s | Passed |
| Go, `errands`, `every-neighbour` and both hasty stops | 11000 | 9dc3423 | 22 | 31 ms | | Passed |
| Go, the same | 11016 | c440f02 | 22 | 53 ms | | Failed: **C6**, as in check-3 |
| Go, the four stories of stores' disks | 11003 | e1ab7f2 | 17 | 38 ms | 8.0 s | Passed |
| Go, `upgrade` from 3e6ac60 | 11005 | e486750 | 13 | 52 ms | 1.8 s | Passed |
| Go, `upgrade-reversed` | 11006 | 01d0890 | 13 | 45 ms | 1.9 s | Passed |
| Go, four `holding` actors, and faults near the lease | 11012 | after e486750 | 40 | 50 ms | 7.1 s | Passed the new rule of check-11 |

| Directed run | Commit | Result |
|---|---|---|
| `earlier.sh` from 3e6ac60, 5cecbc3 and ddd961b | 602a0be, 8ed5839, 94e11f3 | All opened whole, after `down` and after a kill |
| `directed.sh` | 2de9974 | All seven kept |
| `plant`: `listing-skips-group`, `files-after-memory`, `runs-after-last-cut`, `move-hides-loss`, `ids-ignored`, `gateway-resends`, `inspect-hides-loss` | 9dc3423 for the first; the others just after the change of check-11 | All caught |
| Both tests of `go test ./test/check` | Six commits | Each passed 17 times of 17; 11 were of the checker as it is now |

In seed 11016 two moves took 10 and 12 s, and the actor's connections timed out after 10 s of silence. Sandboxes then took up to 7.5 s to start, and 0.25 s five minutes later.
A local move waits for one in its blackout.

Two things broke no rule. While one store disk of three was full, `run` was refused for all five minutes, as in check-3.
In seed 11010 an errand's fork was refused near a fault because its own name existed. A repetition gets that once the controllers have lost their ids, and that run wiped them, but the times were not compared.

### The rules that changed

**97c728a is as strict as before for every real fault.** It exempts a move from `successLosesNothing` only if that named the instance's own worker, and the instance outlived it:
it answered a later request, or its worker failed only afterwards and the very next epoch ran elsewhere. A move that replaced it on that worker would have used that epoch.
A loss without a fault still fails `endsHaveCauses`. A repetition that got its first answer has done nothing, since a new move gives a new epoch. It now also explains no end of an instance, which is stricter.
The planted `move-hides-loss` and `runs-after-last-cut` are still caught.

**9dc3423 adds rules and takes none away.** It had three faults: no planted bug broke its new promise, so a test failed; check-9; and check-11, whose new rule is in that file.
Its greedy neighbour lacked six ways: a stalled input, a long `PATH`, a huge answer to a file call, writes to throwaway volumes, labels, and forks under `--cpus`. It now has 17, and what their calls got was looked at once.
They are small, so not all reach their bounds: 100 terminals, 300 requests. Two new errands forge the gateway's headers and ask for a template's past. Forks and labels beyond `--stored`, and `hide`, were left to their own tests.
There are now 23. Terminals, threads, commands, labels, labels and forks beyond `--stored`, and a look into a hidden directory go on until they are refused, which must happen; so do waiting requests, where a node has under 23,000 open files. That found [check-18](bugs/check-18-keeper-runs-out-of-descriptors.md).
None reaches the bounds on a node's memory or on a controller's calls, which would take gigabytes.

The Python checker takes `generation_unknown` only near a fault of a store or controller, or a `down`, and has the rule of [check-8](bugs/check-8-line-that-comes-again.md).

### A review of those rules, by someone who wrote none

| Change | Verdict |
|---|---|
| Short transfers (860cd11) | Sound. An older excuse, the death of any tracer, is now narrower: [check-11](bugs/check-11-a-freeze-shortens-transfers.md) |
| The `holding` actor's locks (e486750) | No rule is weaker, and a lock that came back as the other kind would show. The load avoids check-9, so B8 and B10 stay broken there, and only the known test shows it |
| Python, a line that comes again | Sound. An earlier copy of a line that stands now needs a mark too |
| Python, `generation_unknown` | Too wide: it took any fault of a controller. It now takes only a pause, a hang or a cut-off, much as the Go rule. Seed 11009's record, with 25 such answers, still passes that rule. Both take a fault of one store node |

**`run` beside one full disk** was a bug, [check-13](bugs/check-13-swamped-disk.md), and is fixed. In seed 11020, stopped after a minute, the node was stuck for 2 s, sound for 22 s with at most 8 MB free, and then stuck again.

**The fork of seed 11010.** Its name was new, and the client keeps one request id through its repetitions. `reserve` joins a record with that id, which is in etcd before the head is written.
A new leader removes a half-made actor, and the tombstone bars a late head. So the refusal needs a record that was adopted from a head, which has no id: that is, an index that was lost or emptied as old.
That run wiped all controllers twice, and the manual says that this loses request ids. No other cause was found by reading. The record is gone, so the times cannot be compared.

### Verdicts of the third round

| Promises | Verdict | By |
|---|---|---|
| B1 to B7, B9 | Held | Record. B6: at most 86 ms at p99. B7: seed 11015, and failed stores |
| B8, B10 | Held, but **broken** on one kernel for an actor with a POSIX lock | check-9 |
| D1 to D13, D15 | Held | Record. D11 beside each of the 17 neighbours |
| D14, C7, F4, F6, L3, P5 | Held | `directed.sh`. P5 with a renamed feature, F6 without OpenSSL |
| S1 to S7, S9, S10 | Held | Record. S2 without a loss of power |
| S11 | Held for numbers | One recovery |
| G1 to G5, G7 | Held | Record |
| G6 | Held for a page's sandbox | The errand |
| C6 | Still **broken** on a saturated host | Seed 11016 |
| C1 to C5, C8 to C10 | Held | Record. No run tried the fix of check-5, and no rule times check-7 |
| A1 | **Broken** before eeafc2f | check-12. Two runs since have passed |
| A2 to A16, A18 | Held | Record; `directed.sh` for A10, A13 and A15. A18 for Python |
| A17 | Held for downloads | The errand |
| X1 to X6, L1, L2, R1 to R4, F1 to F3, F5, F7 | Held | Record |
| T1, T3, T5, T6 | Held | Record |
| T2 | **Broken** before b9641fa | check-10 |
| P1 | Held for what `held.h` has | Record |
| P2 to P4 | Held | Record. A fence shortens transfers, which P3 does not cover: check-11 |
| I1, U1 to U3, U5, U6 | Held | Record |
| U4 | Held | `earlier.sh` |
| D16, S8, S12, X7, T4, T7, T8 | Not checked this time | Their tests are named in the first |

## The final round, at 6c0d462

Someone who wrote none of the product read every run. All are of the Go checker. No rule was changed, and no run was repeated.

### Nine clusters at once

This was too many for 32 cores: the load average was about 750, and the eight random runs, meant for 125 faults each, were stopped after 14 minutes.
Their partial records were judged, and **all nine failed**. None lost an acknowledged write, or had a second committer, wrong bytes, a false success or a stuck actor.
The stop came before the checks at the end of a run, so logs, labels and `fsck` were not judged, nor the recovery from each last episode.

| Seed | Faults | Acknowledged checkpoints | Failovers | Pause, p99 | Longest silence | Connections that timed out | Sleeper's requests that timed out | Other violations |
|---|---|---|---|---|---|---|---|---|
| 11500 | 27 | 4,015 | 38 | **331 ms** | 53 s | 28 | 3 | |
| 11501 | 23 | 3,936 | 27 | **310 ms** | 19 s | 19 | 5 | |
| 11502 | 26 | 3,079 | 24 | **594 ms** | 160 s | 17 | 4 | |
| 11503 | 15 | 4,108 | 41 | **392 ms** | 28 s | 29 | 4 | One short transfer; one silence |
| 11504 `--direct` | 24 | 3,782 | 30 | **383 ms** | 20 s | 24 | 2 | |
| 11505 `--direct` | 18 | 3,751 | 15 | **335 ms** | 32 s | 30 | 3 | |
| 11506 `--direct` | 21 | 3,833 | 10 | **407 ms** | 22 s | 29 | 7 | Two short transfers |
| 11507 `--direct` | 25 | 3,596 | 17 | **499 ms** | 28 s | 19 | 3 | |
| 11510, the stories of stores' disks; the last had only begun | 16 | 3,663 | 13 | **344 ms** | 22 s | 16 | 4 | |

That is 195 faults and 259 violations, of five kinds. A sandbox took 3.9 s to start at the median and up to 12 s, where 0.3 s is usual.

| Violations | What happened | Verdict |
|---|---|---|
| 9 of pauses | The median was 51 to 57 ms, and the longest 1.5 s. | **B6 is broken** on a saturated host, as the README says |
| 211 of connections | In each the client gave up after 10 s of silence during a move of the actor. None was reset, had a wrong byte, or ended as if complete. Around the outbound ones the actor's datagrams ceased too, for 10 to 27 s, so it did stand still. A local move rebuilds the actor twice in its blackout. | **C6 is broken** on a saturated host, as in check-3 |
| 35 of the sleeper | In each the client gave up, at its limit of 10 s, while the gateway held the request; the gateway would wait for 2 minutes. A restore was under way each time, and its sandbox took 3 to 10 s. Four requests reached the program, once each. Thirty never did. The run ended before the last could be told. In those 34 the next answer came 9 to 36 s after the request, with every write that had been answered. | The rule failed. Waking was slow, and nothing that had been answered was lost. No time is promised for it |
| 1 silence in an outage of controllers | Seed 11503. A drain moved the `durable` actor while one controller had a planned restart. It stood still for 18 s, of which 7.6 s were one sandbox's start. Its next epoch sent a datagram 0.6 s before the run was stopped, too late for a reply. | The blackout of a move again. The other actors answered, so the controller's absence was not the cause |
| 3 short transfers | The `holding` actor saw writes end early, and lost no byte. Two came with a fence, after a planned restart that outlasted the lease. One had no fault near, and its cause was not found. | **P3 is broken** by the last: [check-14](bugs/check-14-short-transfer.md) |

The silence of 160 s in seed 11502 broke no rule. Killing and starting every node for `power-cut` took 152 s, and all actors answered within 12 s of the last start.

No rule caught this: seven times a worker logged "connections would not survive a restart of this worker", because the process that holds its sockets took over 2 s to answer.
It tries again at the next connection. No connection was seen to break from it.

### Four clusters at once

These ran to their ends on new seeds, in 16 to 17 minutes. The load average was about 150 to 200, after a first minute above that.

| Seed | Faults | Acknowledged checkpoints | Failovers | Pause, p99 | Longest silence | Result |
|---|---|---|---|---|---|---|
| 11600 | 253 | 8,497 | 351 | 80 ms | 19 s | Passed. It had no greedy neighbour |
| 11601 | 251 | 8,752 | 316 | 85 ms | 20 s | Passed |
| 11602 `--direct` | 251 | 9,296 | 244 | 83 ms | 15 s | Passed |
| 11603 `--direct` | 257 | 9,203 | 323 | 78 ms | 9.4 s | Failed once: [check-15](bugs/check-15-second-loss-in-one-inspect.md), a false alarm |

That is 1,012 faults, 35,748 acknowledged checkpoints and 1,234 failovers. No run lost an acknowledged write, or had a torn cut, a second committer, wrong bytes, a false success or a stuck actor.

Of 838 errands, 18 had a step that failed openly, each during a fault or a `down`. Three were a `run` that was refused because its own name existed.
Each time all three controllers were wiped or set back during the call, which loses request ids. That bears out the reading of seed 11010's fork.

One of the 18 shows a wait that no rule times and no promise bounds. In seed 11603 a client reset its connection at about the moment that the actor's worker was restarted.
The actor had not seen the end a minute later, when its worker was killed. By reading, a worker that takes up an inbound connection waits 2 minutes for its gateway, which here had already dropped it. This was not brought about again; see [check-17](bugs/check-17-reset-in-a-restart.md).

### Verdicts of the final round

"Record" means the four whole runs, and that the nine partial ones broke nothing but what is named. "Third round" means that nothing tested it on this commit.
The Python checker, the upgrades, `earlier.sh`, `directed.sh`, `plant` and `every-neighbour` were not run again.

| Promises | Verdict | By |
|---|---|---|
| B1 to B5, B8, B9 | Held | Record. For B8, see the next row |
| B10 | Held, but still **broken**, with B8, on one kernel for an actor with a POSIX lock | Record; check-9, which the load avoids |
| B6 | **Broken** on a saturated host | The nine: 310 to 594 ms at p99. The four: 78 to 85 ms |
| B7 | Held | Record, for failed stores and an overloaded host. A small `bandwidth`: third round |
| D1 to D6, D8 to D10, D12, D13 | Held | Record |
| D7, G5 | Held | Record. The rule failed once, in seed 11503, for a slow move |
| D11 | Held | Record, beside the neighbours that the seeds drew. All 17: third round |
| D15 | Held, but **broken** on a saturated host | Record. In seeds 11503 and 11506 a planned restart outlasted the lease and froze the actors, and seven times a worker could not have its sockets held |
| D14, C7, F6, L3, P5 | Held in the third round | `directed.sh`, on 2de9974 |
| S1 to S7, S9 | Held | Record. S2 without a loss of power |
| S10 | Held | Record, for one full disk; `store-stays-full` in the partial seed 11510. No run finished `stores-fill-up` or `store-disk-hangs` |
| S11 | Held for numbers | One recovery, in the partial seed 11510 |
| G1 to G4, G7 | Held | Record. On the saturated host, clients gave up on held requests |
| G6 | Held for forged headers | The errand |
| C1 to C5, C8 to C10 | Held | Record. No run tried the fix of check-5, and no rule times check-7, which the README lists |
| C6 | **Broken** on a saturated host | The nine: 211 connections. None in the four |
| A1 to A5, A7 to A9, A11, A13 to A15 | Held | Record. A1 within its limit, above. A `down` that fails: third round |
| A6 | Held | Record. The rule failed once, wrongly: check-15 |
| A10, A12, A16, A18, L2 | Held in the third round | The Python checker, last on ccd2ad3; `directed.sh` |
| A17 | Held for downloads | The errand |
| X1 to X6, L1 | Held | Record |
| R1, R2, R4 | Held | Record |
| R3 | Held in the four. Its rule **failed** in the nine | 35 requests were not answered within 10 s. No answered write was lost |
| F1 to F5, F7 | Held | Record. F4 for its numbers |
| T1 to T3, T5, T6 | Held | Record |
| P1 | Held for what `held.h` has | Record |
| P2, P4 | Held | Record |
| P3 | **Broken** once on a saturated host | check-14. It held in the four |
| I1, U1 to U3, U6 | Held | Record |
| U4 | Held in the third round | `earlier.sh`, on 602a0be, 8ed5839 and 94e11f3 |
| U5 | Held in the third round | Seeds 11005 and 11006, on e486750 and 01d0890 |
| D16, S8, S12, X7, T4, T7, T8 | Not checked by any record | Their tests are named in the first round |

Two changes of the product followed 6c0d462: a fork is refused if a recovery of the store has damaged its generation, and check-16. Their author ran these:

| Run | Commit | Faults | Result |
|---|---|---|---|
| `upgrade`, seed 11612 | 0dbd452 | 9 | **Stopped by [check-16](bugs/check-16-drain-reports-an-old-loss.md)** |
| The same, with the first form of its fix | 650a8e9 | 13 | Passed |
| `upgrade-reversed`, seed 11613 | 0dbd452 | 13 | Passed |
| `errands,every-neighbour,gateway-hasty-stop,egress-hasty-stop`, seed 11611 | 0dbd452 | 22 | Passed |
| `earlier.sh` from all three releases, and `directed.sh` | 0dbd452 | | Passed |
| Five stories of drains and forwarders, seed 11620 | 22979c8 | 30 | Passed |

## Earlier releases' data, at 81d6445

An independent tester ran `earlier.sh` from each of 3e6ac60, 5cecbc3 and ddd961b, on 26cd2a0 and again on 81d6445. No run was repeated.
All six passed: every actor opened whole, both after `down` and after a kill of every node. So U4 held.

## An independent check, at 13a12f8

An independent tester used the Go checker, the Python one, and a new one outside the repository, `race.py`. Its clients race on the same actors, break calls off and repeat them late,
while nodes fail and hosts shut down. Other work kept the load average between 100 and 240.

| Checker | Seeds | Faults | Failed rules |
|---|---|---|---|
| `race.py` | 12100 to 12105 | 200 | record-3 to record-6, below |
| Go, at random | 12000, 12002 `--direct` | 201 | None |
| Go, the stories of stores' disks | 12004 | 17 | Pauses: **105 ms** at p99 |
| Go, `upgrade` from 3e6ac60 | 12005 `--direct` | 24 | None |
| Go, 17 neighbours and the hasty stops | 12007 | 22 | None |
| Python | 12001 `--direct`, 12006 `--bandwidth 3MB` | 84 | 12006: pauses of **124 ms** at p99. 12001: 21 complaints about answers that rightly said that the generation was not known |
| Stores join and leave under load | 12200 | 16, with 8 joins and 8 removals | None |

`directed.sh`, `earlier.sh` from 3e6ac60 and 34 of the cases passed. Seed 12003 has no verdict: it was stopped when it passed 5 GB of disk.

| Promises | Verdict at 13a12f8 |
|---|---|
| A1 | **Broken**: [record-2](bugs/record-2-write-called-off-after-its-rename.md), [record-3](bugs/record-3-large-answers-not-kept.md), [record-5](bugs/record-5-repetition-at-rest.md) |
| A12 | **Broken** while the store does not answer: [record-6](bugs/record-6-exited-without-a-code.md) |
| A16 | **Broken**: [record-1](bugs/record-1-repeated-write-not-saved.md), which also reaches the packages of A18 |
| L2 | **Broken**: [record-4](bugs/record-4-logs-after-a-roll-forward.md) |
| B6 | **Broken** on a saturated host, as known. In the other runs 36 to 89 ms |
| S12 | Not checked |
| All others | Held. Not tried were a loss of power (S2), named zones (S7), a recovery's refusals and tokens (S11), browsers (G6), TypeScript (A18), revoked bundles at workers (T4), most of T8, and the reverse order of U5. D14 and P1 to P5 held only for the few kinds of state that the checkers' programs have |

The six bugs have had fixes since. Their files say what is left.

## The check at e2fea18

Someone who wrote none of the product ran this after the last fixes. No rule was changed, and no run was repeated.

### Four clusters at once

The load average was 114 to 252. Each run was meant for 250 faults, and **all four were stopped after 18 minutes**, by a time limit that the tester had set.
Their records were judged and broke no rule. The stop came before the checks at the end of a run, so logs, labels and `fsck` were not judged, nor the recovery from each last episode.

| Seed | Faults | Acknowledged checkpoints | Failovers | Pause, p99 | Longest silence | Violations |
|---|---|---|---|---|---|---|
| 13110 | 248 | 9,068 | 239 | 86 ms | 20 s | None |
| 13111 | 233 | 9,119 | 226 | 88 ms | 22 s | None |
| 13112 `--direct` | 250 | 8,527 | 365 | 89 ms | 16 s | None. It had no greedy neighbour |
| 13113 `--direct` | 214 | 9,436 | 267 | 87 ms | 15 s | None |

That is 945 faults, 36,150 acknowledged checkpoints and 1,097 failovers. The longest pause was 173 ms.

Of 753 errands, 26 had a step that failed openly, each near a fault. In four, all three controllers were wiped or set back during the errand, which loses request ids.
Three of those were a `run` or `fork` that was refused because its own name existed. In the fourth, in seed 13112, a repeated suspension or resumption got another answer than its first. The judge allows that there.

### One more, to its end

Seed 13114, with `--faults 70`, then ran to its end and passed, with logs, labels and `fsck`. It had 75 faults, 2,702 acknowledged checkpoints and 50 failovers, and no greedy neighbour.
Pauses were 61 ms at p99, and the longest silence 6.6 s. The five runs together have **1,020 faults** and no violation.

### Just before, at d6c919e

These ran to their ends, one at a time, beside [the cases](shared-cases.md). They were not run on e2fea18, which then changed drains, calls on a suspended actor, `logs -f` and the Python package.

| Run | Seed | Faults | Pause, p99 | Result |
|---|---|---|---|---|
| `upgrade` from 3e6ac60 | 13101 | 13 | 37 ms | Passed |
| `upgrade-reversed` | 13102 | 13 | 40 ms | Passed |
| `every-neighbour` | 13103 | 25 | 32 ms | Passed |
| `race.py`, for 200 s | 13100 | 37 | | Failed, with two complaints |

- One of 123 exited actors was `unreachable`, with no exit code, while two stores were dead. The script wants the code; this is the answer that the fix of [record-6](bugs/record-6-exited-without-a-code.md) gives. Its logs and file were whole.
- The script raised a `KeyError` in one story, whose fault was therefore not injected. It reads a table that it never fills.

The rules that had failed at 13a12f8 for A1 and L2 held: 323 repetitions got their first answer, 87 of them a large one, none of 18 refused calls had taken effect, and 7 followed logs were right.

### Verdicts at e2fea18

"Record" means the five runs on e2fea18. "Held" means that no rule failed. It does not overrule a known issue in the README, and these runs try few of those.

| Promises | Verdict | By |
|---|---|---|
| B1, B3 to B5, B9 | Held | Record |
| B2, U1, U3 | Held | Record, for restored states. `fsck` only in seed 13114 and at d6c919e |
| B6 | Held in these runs; still **broken** on a saturated host | Record: 61 to 89 ms at p99. The rounds at 6c0d462 and 13a12f8 |
| B7 | Held for failed stores | Record. A small `bandwidth`: last at 13a12f8 |
| B8, B10 | Held; still **broken** on one kernel for an actor with a POSIX lock | Record: at most 22 s. check-9, which the load avoids |
| D1 to D10, D12, D13 | Held | Record |
| D11 | Held | Record, beside the neighbours that three seeds drew. All 23 at d6c919e |
| D15, C6 | Held in these runs; still **broken** on a saturated host | Record. The README lists both |
| D16 | Held at d6c919e | `race.py`: 10 shutdowns, with a stand-in for `systemctl` |
| S1 to S7, S9 | Held | Record. S2 without a loss of power, S7 without named zones |
| S10 | Held for one full disk | Record |
| G1 to G5, G7 | Held | Record |
| G6 | Held for forged headers | Record |
| C1 to C5, C8 to C10 | Held | Record. No rule times the two-minute waits that the README lists |
| A1 | Held while the controllers keep their disks | Record, and the four errands above. Racing calls at d6c919e |
| A2 to A9, A11, A13 to A15 | Held | Record. No `down` that fails was tried |
| A10, A16, L2 | Held at d6c919e | `race.py` |
| A12 | Held at d6c919e, but the exit code is not shown while the store is away | `race.py`, whose rule **failed** once for that |
| A17 | Held | Record, for downloads. `race.py` at d6c919e: 128 copies |
| X1 to X6, R1 to R4 | Held | Record |
| F1 to F4, F7 | Held | Record. F4 for its numbers |
| F5, L1 | Held | Seed 13114, and the runs at d6c919e |
| T1 to T3, T5, T6 | Held | Record |
| T4, T7, T8 | Held in part at d6c919e | `race.py`: T4 at controllers, T7, and of T8 a private address outside `allow` |
| P1 | Held for what `held.h` has | Record |
| P2 to P4, I1, U2, U6 | Held | Record |
| U5 | Held at d6c919e | Both orders |
| U4 | Not checked here | It held at 81d6445, above |
| D14, S8, S11, C7, A18, X7, L3, F6, P5 | Not checked here | Last at 13a12f8, within the limits named there |
| S12 | Not checked by any record | Its tests are named in the first round |

## The last check

Someone who wrote none of the product ran this, on one machine of 32 cores. No rule was changed, and every run that was started is listed.
The product was frozen at b960b87. The first set of runs found check-20 and check-21. Their fixes and [one other](bugs/calls-wait-for-a-move-without-the-store.md) give ef27f59, on which a second set ran with new seeds.

### The second set, at ef27f59

Four clusters ran to their ends, so logs, labels and `fsck` were judged. **All four passed**, and each tried every rule. They took 17 to 19 minutes.
The load average was 164 at the median and 195 at most; the tests of the known issues ran beside their first minutes.

| Seed | Faults | Acknowledged checkpoints | Failovers | Pause, p99 | Longest silence | Violations |
|---|---|---|---|---|---|---|
| 15030 | 250 | 7,874 | 294 | 84 ms | 19 s | None |
| 15031 | 250 | 9,219 | 381 | 87 ms | 17 s | None |
| 15032 `--direct` | 252 | 9,065 | 293 | 84 ms | 24 s | None |
| 15033 `--direct` | 250 | 9,315 | 281 | 74 ms | 27 s | None |

That is **1,002 faults**, 35,473 acknowledged checkpoints and 1,249 failovers. The longest pause was 168 ms. Of 739 errands, 34 had a step that failed openly near a fault, 22 of them in seed 15033.
`--stories block-servers-die`, seed 15034, also passed, with 12 faults. Nothing else was run on this commit.
The first set met check-21 once in 1,005 faults, so its absence here says little about its fix.

### The first set, at b960b87

Four clusters ran to their ends, so logs, labels and `fsck` were judged. [The cases](shared-cases.md) and at times a fifth cluster ran beside them, which saturated the machine:
the load average was 290 at the median and passed 1,000 once. They took 29 to 32 minutes, and **all four failed**.

| Seed | Faults | Acknowledged checkpoints | Failovers | Pause, p99 | Longest silence | Other violations |
|---|---|---|---|---|---|---|
| 15010 | 252 | 14,377 | 324 | **115 ms** | 23 s | Five actors failed over without a cause: check-21 |
| 15011 | 252 | 13,032 | 279 | **119 ms** | 20 s | |
| 15012 `--direct` | 251 | 14,113 | 216 | **114 ms** | 29 s | One failed move: check-20 |
| 15013 `--direct` | 250 | 14,691 | 286 | **108 ms** | 18 s | |

That is 1,005 faults, 56,213 acknowledged checkpoints and 1,105 failovers. No run lost an acknowledged checkpoint, or had a torn cut, a second committer, wrong bytes, a false success or a stuck actor.

| Violations | Cause |
|---|---|
| 4 of pauses | The saturated host, which the README lists. The median was 20 ms, and the longest 576 ms |
| 4 needless stops, and 1 answered write that a sleeper lost | [check-21](bugs/check-21-a-removal-during-a-restart.md): an actor was removed during its worker's planned restart, and the leader revoked that worker's lease. Fixed |
| 1 move that failed with no fault near | [check-20](bugs/check-20-a-dead-standby-fails-a-move.md): a fault 28 s before had killed the block server that waited for the actor. Fixed |

Of 833 errands, 29 had a step that failed openly, each near a fault. Three were a `run` that was refused because its own name existed, each while all three controllers were wiped.

These ran beside the four, one at a time:

| Run | Seed | Faults | Result |
|---|---|---|---|
| `upgrade` from 3e6ac60 | 15020 | 13 | **Failed**: pauses of 121 ms at p99, at a load of up to 420. No other violation |
| `upgrade-reversed` | 15021 | 1 | No verdict: stopped after 50 s, to leave the machine to the four |
| `earlier.sh` from 3e6ac60, 5cecbc3 and ddd961b | | | All opened whole, after `down` and after a kill of every node |
| `directed.sh` | | | All seven kept |
| The Python checker, `--bandwidth 3MB` | 15022 | 36 | **Failed**: pauses of 122 ms at p99. Its 26 other rules held |

There was no time for `ledger.py`, `every-neighbour`, the hasty stops, or the stories of lost and hung disks.

### Just before the freeze

`ledger.py` is a checker outside the repository. Each of its clients knows the exact state of one signal count, file, command, label or fork, and breaks its calls off and repeats them.

| Run | Commit | Seed | Faults | Result |
|---|---|---|---|---|
| `upgrade`, `upgrade-reversed` | 5725eca | 15000, 15001 | 26 | Passed, with pauses of 39 and 44 ms at p99 |
| At random | 5725eca | 15002 | 100 | Passed, 60 ms |
| At random, `--direct` | adf622d | 15004 | 110 | Passed, 51 ms |
| `ledger.py`, 13,213 calls | 5725eca | 15003 | 63 | **Failed** by the tester's mistake: four clients did not find the Python package. No other rule failed |
| `ledger.py --direct`, 13,141 calls | adf622d | 15005 | 59 | **Failed** with two false alarms: forks were refused with "no worker fits" while all four workers shut down. They left no actor |

### Verdicts of the last check

"Record" means both sets, and directed tests ran at b960b87. "Held" means that no rule failed, and does not overrule the README's known issues, few of which these runs try.
Where the tester knows that one of those breaks a promise, the verdict is "broken". "Not checked" means that no run here tried it, and leaves the promise to the tests of the suite.

| Promises | Verdict | By, or the README's row |
|---|---|---|
| B1, S2, S6 | Held by record; **broken** for a store machine that is put back whole | `ASnapshotOfAWholeMachineIsTrusted`. No loss of power was tried |
| B2, B3, B5, B9, D13 | Held by record | With `fsck` at the end of each run. For B3, see P1 |
| B4, U2 | Held by record; **broken** after a cold backup of all stores | `cold-backup-of-all-store-nodes.sh` |
| B6 | **Broken** on a saturated host and for very large actors | Six runs at b960b87: 108 to 122 ms at p99. `ACrowdIsPausedForLong`. It held in the second set, at 74 to 87 ms |
| B7 | Held by record | Failed and full stores; the Python checker at 3 MB a second |
| B8, B10 | Held by record; **broken** for a POSIX lock on a local cluster, and on a narrow link | At most 29 s. `locked-actor-waits-for-hung-copy.sh`, `ThePreviousReleasesInodesAreAllReadBeforeTheMount`, `ARestartedWorkerCannotSaveAnImagesActorAgain` |
| D1 to D9, D12 | Held by record | The failovers of check-21 are counted under D15 |
| D10 | Held by record at ef27f59, after check-20; **broken** past twice the memory limit | `ARestoreNeedsOverTwiceTheLimit` |
| D11 | Held by record, for the neighbours that the seeds drew; **broken** on another maker's store | `ActorsTakeTheLastRoomOfAnotherMakersStore`. In check-21, now fixed, one actor's removal cost others their work |
| D14 | Held by a directed test, for one refused state | `directed.sh`. What changes silently is under P1 |
| D15 | Held by record at ef27f59; **broken** by a restart of over 5 s | `ASlowRestartOutlastsItsLease`. At b960b87 check-21 broke it |
| D16 | Held by record at 5725eca and adf622d | `ledger.py`: 39 shutdowns, with a stand-in for `systemctl` |
| S1, S3 to S5, S7, S9 | Held by record | S7 for one node of three, without named zones |
| S8, S12 | Not checked | `TestNodesComeAndGoUnderLoad`; the tests of the probe |
| S10 | Held by record; **broken** for 100,000 forks | `store-full`, `stores-fill-up`. `AFullStoreRefusesAVeryLargeHead` |
| S11 | Not checked; **broken** for two recoveries from one backup | `AForgottenRecoverysNumbersAreUsedAgain` |
| G1, G2, G5, G7 | Held by record | |
| G3 | Held by record; **broken** for the URLs that a new index shows | `ANewIndexShowsNoURLsWithoutItsGateway` |
| G4 | Held by record; **broken** for a client that half closes | `half-closed-http-client.sh` |
| G6 | Held by record for forged headers | Browsers were not checked |
| C1, C2 | Held by record; **broken** in two rare cases | `ARestartResetsAForwardedStreamThatHadEnded`; two urgent bytes at a stream's start, which has no test |
| C3, C4, C8 to C10 | Held by record | The end of `stop-timeout` was not tried |
| C5 | Held by record; **broken** by two waits of two minutes | `AFarEndWaitsTwoMinutesIfNoReplacementStarts`, `AnActorWaitsTwoMinutesForAGatewayThatHasEnded` |
| C6 | Held by record; **broken** when a rebuild takes over 10 s | `ASlowTargetStallsAMovesConnections` |
| C7, L3, P5 | Held by a directed test | `directed.sh`. P5 for one processor feature |
| A1 | Held by record while the controllers keep their disks; **broken** for some repeated calls on commands and files | `repetition-after-an-exit.sh`, `repetition-finds-a-new-actor.sh`, `repeated-wait-finds-a-namesake.sh` |
| A2, A3, A8, A9, A11, A14 | Held by record | |
| A4 | Held by record; **broken** while an index is rebuilt without one head | `AnUnreadHeadHoldsUpNoRun` |
| A5 | Held by record, on one clock; **broken** between two | `AnAgeRestsOnTwoClocks` |
| A6, A7 | Held by record; **broken** for one false report, and after a cold backup | `AWorkerThatDiesBeforeAThawLosesNothing`, `cold-backup-of-all-store-nodes.sh` |
| A10, A12, A16 | Held by record at b960b87 | The Python checker; `directed.sh` for A10's storage |
| A13, A15 | Held by a directed test | `directed.sh`; `earlier.sh` for `down` and `up`; the record for drains through a change of leader |
| A17 | Held by record, for bytes | Downloads; 384 copies in `ledger.py`. Hostile archives were not tried |
| A18 | Held by record for Python | TypeScript was not checked |
| X1 to X3, X5, X6 | Held by record | Also `ledger.py`, before the freeze |
| X4 | Held by record; **broken** for an interrupted pipeline and the previous release's packages | `end-of-input-overtakes-a-signal.sh`, `TwoHandlesWithoutRequestIDsLoseBytes` |
| X7 | Not checked | `TestKilledCallersNeverUseUpTheSessions` |
| L1 | Held by record | |
| L2 | Held by record at b960b87; **broken** between two long branches whose clocks differ | The Python checker. That row has no test |
| R1, R2, R4 | Held by record | |
| R3 | Held by record at ef27f59 | Its rule **failed** once at b960b87: in check-21 a sleeper that was awake failed over and lost a write. No sleep lost one |
| F1 to F5, F7 | Held by record | `directed.sh` for F3's boot id and F4's roll forward |
| F6 | Held by a directed test for `MADV_WIPEONFORK` | OpenSSL was not checked. Other generators repeat: `NodeRepeatsUUIDsAfterAFailover` |
| T1 to T3, T5, T6 | Held by record | |
| T4 | Not checked; **broken** for an interrupted removal of a store node | `ANewLeaderForgetsAnInterruptedRemoval` |
| T7 | Held by record before the freeze, for limits and labels; **broken** for the memory limit | `ledger.py`. `AnActorCanSpendWhatARestoreAddsToItsLimit` |
| T8 | Not checked | `TestAnActorReachesNoCredentialNodeOrNeighbour` |
| P1 | Held by record for what `held.h` has; **broken** for many small states | The rows from `AThreadsTimeTakesAGettid` to `ProcessorLimitStartsAfresh` |
| P2 | Held by record; **broken** rarely | `AnInterruptedClockReadingMixesTwoHosts` |
| P3 | Held by record; **broken** for some calls | `ACutShortensSomeTransfers`, `AFenceFailsAWait`, `AnIgnoredSignalShortensAWriteToAReplacedNumber` |
| P4, U1, U3, U6 | Held by record | |
| I1 | Held by record; **broken** for hard links to a symbolic link | `hard-links-to-a-symbolic-link.sh` |
| U4 | Held by a directed test | `earlier.sh` at b960b87, from all three releases |
| U5 | Held by record | At b960b87 in one order, where only the rule for pauses failed; at 5725eca in both. Limit: `APlainActorNeedsAnUpgradedWorker` |

## The table that the manual had for 235eed42

These are from one machine of 32 cores, with 21 actors in each local cluster. The last change of the product is ef27f59, three fixes after b960b87.
No run lost an acknowledged checkpoint, or had a torn cut, a second committer, wrong bytes, a false success or a stuck actor.

| Four clusters at once, `--faults 250`, two of them `--direct` | Faults | Acknowledged checkpoints | Failovers | Pause, p99 | Longest silence around a failover | Violations |
|---|---|---|---|---|---|---|
| ef27f59, seeds 15030 to 15033 | 1,002 | 35,473 | 1,249 | 74 to 87 ms | 27 s | None |
| b960b87, seeds 15010 to 15013, on a machine that other work saturated | 1,005 | 56,213 | 1,105 | **108 to 119 ms** | 29 s | Pauses, in all four. [A removal during a worker's restart](bugs/check-21-a-removal-during-a-restart.md) made five actors fail over, and one lost an unsaved write. [One move failed](bugs/check-20-a-dead-standby-fails-a-move.md). Both have been fixed |

All eight ran to their ends, with the checks of logs, labels and `fsck`. These are from earlier commits:

| Run | Commit | Faults | Result |
|---|---|---|---|
| `earlier.sh` | b960b87 | | The data of all three releases opened whole |
| `directed.sh` | b960b87 | | Passed |
| `upgrade` from the third release, seed 15020 | b960b87 | 13 | Pauses of **121 ms** at p99 on the saturated machine; no other violation |
| `upgrade` and `upgrade-reversed`, seeds 15000 and 15001 | 5725eca | 26 | Passed |
| `every-neighbour`, seed 14001 | 0d26565 | 38 | Passed |
| `--stories two-disks-lost,store-disks-return,store-stays-full,store-disk-hangs` | 13a12f8 | 17 | Pauses of **105 ms** at p99 on a busy machine; no other violation |
| Nine clusters at once, which saturated the machine | 6c0d462 | 195 | Pauses of **310 to 594 ms** at p99. Moves stalled 211 connections, and wakings 35 requests, for over 10 s. Three [transfers ended short](bugs/check-14-short-transfer.md) |
| A worker with 80 actors cut off, on 8 cores: `only-outside`, `hung-partition` and `partition` | 5e6e0fa | 3 runs | Pauses of 83, **109** and **108** ms at p99; silences of up to 13 s |


## The check of the fixes to 235eed42

A model that had written none of the product ran these on one machine of 32 cores, with 21 actors in each local cluster. Other work, the test suites among it, ran beside them throughout.
The promises and their ids are now in [the checker's list](../test/check/promises.md).

No run lost an acknowledged checkpoint, or had a torn cut, a second committer, wrong bytes, a false success or a stuck actor. **Six of the eighteen runs failed.** All six passed a limit of time, and one also found a fault that has been fixed.
On the last commit, 969c08c8, two of the three random runs failed, so the bound of 60 s is not shown there.

### Runs

Each ran to its end, with the checks of logs, labels and `fsck`. None was repeated. The load is the range of the machine's one-minute average.

| Commit | Seed | Run | Faults | Load | Pause, p99 | Longest silence around a failover | Result |
|---|---|---|---|---|---|---|---|
| 969c08c8 | 16015 | At random | 161 | 105 to 258 | 90 ms | 46 s | Passed |
| 969c08c8 | 16016 | At random, `--direct` | 150 | 101 to 248 | 83 ms | **104 s** | **Failed:** two actors were silent for over 60 s, and two wakings took over 10 s |
| 969c08c8 | 16017 | At random | 96 | 94 to 253 | 85 ms | 28 s | **Failed:** a sleeper was silent for 79 s, and two connections stalled for 10 s |
| 969c08c8 | 16013 | `upgrade` from 235eed42 | 13 | 119 to 194 | 59 ms | | Passed |
| 969c08c8 | 16014 | `upgrade-reversed` | 13 | 125 to 223 | 69 ms | 2 s | Passed |
| 2106aa8a | 16010 | At random | 151 | 70 to 251 | 81 ms | 14 s | Passed |
| 2106aa8a | 16011 | At random, `--direct` | 150 | 70 to 251 | 84 ms | 12 s | Passed |
| 2106aa8a | 16012 | At random | 152 | 70 to 251 | 85 ms | 18 s | Passed |
| beb5813e | 16009 | `upgrade` | 13 | 153 to 171 | 45 ms | 2 s | Passed |
| e65c94ab | 16008 | `upgrade,death,slow-restart`, with errands | 15 | 158 to 1,040 | 60 ms | 4 s | **Failed:** a move stalled two connections for 10 s |
| e65c94ab | 16007 | `two-disks-lost` twice, `store-disks-return`, `death`, `store-disk-hangs` | 21 | 138 to 976 | 79 ms | 21 s | Passed |
| 77975b23 | 16006 | At random | 121 | 98 to 301 | 55 ms | 20 s | Passed |
| 77975b23 | 16005 | The four new stories in turn, `--direct` | 36 | 96 to 303 | 74 ms | 37 s | **Failed:** [a drain failed a move](bugs/check-22-a-drain-fails-a-move.md), since fixed; a move stalled one connection for 10 s |
| 5d86e1bf | 16004 | `every-neighbour` | 38 | 137 to 198 | 84 ms | | Passed |
| 5d86e1bf | 16003 | `upgrade-reversed` | 13 | 184 to 234 | 44 ms | 2 s | Passed |
| 5d86e1bf | 16002 | At random, `--direct` | 133 | 135 to 239 | 62 ms | 10 s | Passed |
| 4de77a92 | 16001 | The four new stories, before they were committed | 12 | 84 to 195 | 43 ms | 37 s | **Failed:** one waking took over 10 s |
| 682baddf | 16000 | At random | 100 | 71 to 198 | 41 ms | 29 s | **Failed:** one waking took over 10 s, and a move stalled two connections as long |

The one change of the product between 2106aa8a and 969c08c8 is 949bb39e, in the tracer. The random runs on those two have 860 faults, 37,231 acknowledged checkpoints and 1,108 failovers.
In seed 16010 a repeated suspension took effect again just after all three controllers were wiped, which the manual allows.

### Why the limits of time were passed

In each case the restores of all running clusters stood still together, and went on in the same second. They took up to 12 s at 682baddf, 19 s at 77975b23, 36 s at e65c94ab and 41 s at 969c08c8.
My first guess was the frozen disk of the new story, but no disk was frozen in the first two stalls.

In seed 16008, kernel stacks showed workers, sandboxes and block servers waiting in `flock`. So in the last runs I read `/proc/locks` each second for the machine's lock on device numbers, which all clusters and tests on a host share.
Through the failures of seeds 16016 and 16017 the test suite of `internal/engine/fds` had it exclusively in every sample of 36 s, and then of 23 s and 12 s. That may be many short holds in a row, each of which starts a waiter's patience anew.
A minute earlier that process had held it while it waited in the kernel for RCU, to unmount an overlay and remove a loop device. In the long spans none of its threads was in such a wait.
A rebuild takes that lock more than once. For the three earlier stalls the holder was not looked for.

**This is not fixed,** and was found too late to try. No run was made on a quiet machine, so it is not shown that these seeds pass there.
Since 000346e5 a waiter stays behind a slow holder for up to 19 s in place of 2, [so that no actor loses its numbers](bugs/inventory-A3-lost-device-numbers.md). The stalls grew after that commit, but the other work changed too, and I did not compare the two.
Nor did I try whether the actors of one saturated worker can hold each other up as long. To bound a waiter's whole wait, not each holder's, would keep the 60 s and risk the numbers again.

### Added to the checker

| Addition | What it requires |
|---|---|
| `worker-disk-hangs` | A freeze of 2 to 8 s replaces no instance. One that lasts has every actor answer elsewhere within 60 s, and the worker ready again after the thaw |
| `slow-restart` | A worker that is away for 7 to 20 s after SIGTERM costs no instance, connection or command, and a call made meanwhile loses nothing |
| `death-in-restart` | The host dies after the announcement, and the leader during the wait. The actors are back within 60 s; it took 37 |
| `namesake` | A second machine with a busy worker's name is refused twice. The record has no fault on the first, so nothing excuses harm |
| A line of forks | Through the whole run an actor writes, is forked and is removed. Each heir passes `fsck` and compares all its ancestors' files. Lines had up to 98 steps, over 14 minutes |

The stories have weights, so an earlier seed now draws other episodes. The last eight runs drew `slow-restart` six times and `namesake` three. The other two ran only in seeds 16001 and 16005.
No planted bug was written for any of the five.

### Others' changes to the judge

I read every change to `test/check` since 235eed42, but for the planted bugs' paths.

| Change | Finding |
|---|---|
| Five excuses for a slow machine, and one for a lone upgraded worker, are gone | Stricter |
| A short transfer near a lost lease needs a stop of 100 ms | Stricter |
| A recovery's commit is at least a million higher, not exactly | Wider in that number, as the manual now promises. It must still have the newest earlier commit's manifest and epoch, and appear during a recovery |
| `huge-listings` and `heap-of-a-call` list real files | The same counts. Both ran in seed 16004, where the first met its bound |
| `throwaway-volumes` runs a command on saved files | As heavy. It drops its errors, so I had a throwaway build print them: all six callers wrote their 24 MiB |
| The kind `locking` | Added |

### Verdicts

These are for 2106aa8a and 969c08c8 together.

| Promises | Verdict |
|---|---|
| B8 | **Broken** in two runs of six, behind the machine's lock. At most 46 s in the others |
| R3, G4, C6 | **Broken** in time, in the same minute: wakings and connections waited for over 10 s. No work or byte was lost |
| B6 | Held, at 59 to 90 ms. The longest single pause was 202 ms |
| D17, S14 | Held on earlier commits only: seeds 16001, 16005 and 16007 |
| Every other for which the list names a rule, step or story | Held, for as much as that covers |
| Those for which it names only tests, `directed.sh` or `earlier.sh` | Not checked here |

Not run: 1,000 faults on one commit, the planted bugs, `directed.sh`, `earlier.sh`, `recoveries.sh`, `store-stays-full`, the hasty stops, the Python checkers, separate machines, a real loss of power.

## The check at 125cd8bd

A model that had written none of the changes ran these on six cores of a busy machine, always beside one or two other clusters. It wrote the two fixes below.

| Commit | Seed | Stories | Faults | Pause, p99 (as workers report it) | Longest failover | Verdict |
|---|---|---|---|---|---|---|
| 125cd8bd | 17007 | At random, with `durable-streams` | 102 | **122 ms** (58) | 8 s | **Failed:** pauses. It drew no greedy neighbour |
| 668df497 | 17006 | At random, on four actors, two of them `durable-streams` | 80 | 66 ms (59) | 23 s | Passed |
| 668df497 | 17005 | `upgrade,death`, from 235eed42, on nine actors | 14 | 68 ms (40) | 2 s | Passed |
| Before 78fc6cfa | 16017 | At random | 96 | **171 ms** (76) | 16 s | **Failed:** pauses. Interrupted after its last fault |
| Before 78fc6cfa | 16016 | At random, `--direct` | 93 of 150 | **183 ms** (75) | 19 s | **Failed:** pauses. Interrupted |
| Before 78fc6cfa | 17004 | 12 stores in zones: the fleet's four stories, `store-zone-and-disk` and four of workers | 21 | **192 ms** (66) | 4 s | **Failed:** pauses |
| af6e04ee | 17003 | 12 stores | 0 | **519 ms** (72) | | **Failed:** pauses, and a connection stalled for 10 s. Interrupted before its first story |
| af6e04ee | 17002 | The five `hot-` stories, twice | 18 | **431 ms** (68) | 13 s | **Failed:** pauses |
| af6e04ee | 17001 | At random | 69 of 100 | **356 ms** (78) | 22 s | **Failed:** pauses, and promise 6 once. Interrupted |

Runs were interrupted for want of time, and those have no final check of logs and stored data. No run showed a lost acknowledgment, a torn cut or a wrong byte.

- **Promise 4 is not shown to hold with the full set of actors.** The figure fell with the load, and nodes run at nice -10 above their actors, so waiting for a processor is the likely cause. No run was made alone, or beside 235eed42, so a regression was not ruled out. It [has been since](pauses-that-actors-see.md).
- **Promise 6, in seed 17001.** Three checkers shared the six cores, and this one read its datagrams over 20 s late, as the times that they echoed show. It dates each by its reading, so those from before a move seemed to follow the next instance's lines on a connection. The kernel's timestamps would avoid that.
- **Promise 5 held in seeds 16016 and 16017.** The first did not play all its episodes. A directed case [broke it twice](slow-workers.md#attempt-to-break-it-by-a-model-that-had-not-written-it).
- A profile of a worker showed [a relay that spun](bugs/check-23-an-end-that-spins.md).

The kind `durable-streams` is new: no fault of a worker excuses a reset or a lost reply. A notice is now judged as a handover, and its host is then wiped. `zone-lost` kills the workers and stores of one zone. None has a planted bug.

Of the older directed cases, 84 passed and two failed: the slow worker's, and the removal of a fork loop, which took over 10 s. That one must run alone, did not, and was not repeated. Four had no verdict; 86 scripts and those in Go were not run.

## The check at 36f52456

A model that had written none of the product ran these on four to eight cores of a busy machine. One or two other clusters shared those cores, in all runs but the last.
No run showed a lost acknowledgment, a torn cut, a second committer, a wrong byte or a stuck actor. **Six of eight failed:** five on limits of time, and one by two errors of the judge.

| Commit | Seed | Stories | Actors | Faults | Pause, p99 (as workers report it) | Longest failover | Verdict |
|---|---|---|---|---|---|---|---|
| 36f52456 | 18008 | The seven `hot-` stories, on 12 stores | 4 | 20 | **111 ms** (41) | 3 s | **Failed:** pauses. Of 83, that is the longest |
| 36f52456 | 18007 | At random | 13 | 102 | 81 ms (60) | 6 s | Passed, with cases for all 24 of the judge's promises |
| 9654939e | 18006 | At random, `--direct` | 9 | 111 | 48 ms (35) | 38 s | **Failed:** two false alarms |
| 9654939e | 18005 | `upgrade` from 235eed42, `key-change` twice, `death-in-commit`, `controllers-lost`, `power-cut` | 8 | 35 | 86 ms (59) | 17 s | Passed |
| be716762 | 18004 | At random | 10 | 108 | **310 ms** (66) | 17 s | **Failed:** pauses |
| be716762 | 18003 | 12 stores in zones: notices, lost zones, `store-zone-and-disk`, `without-store`, `slow-successor`, and faults of stores | 9 | 70 | **317 ms** (54) | 19 s | **Failed:** pauses, and two moves stalled four connections for 10 s |
| be716762 | 18002 | The `hot-` stories, twice | 3 | 24 | **106 ms** (31) | 4 s | **Failed:** pauses |
| be716762 | 18001 | At random | 22 | 15 of 150 | **421 ms** (55) | 19 s | **Failed:** pauses. Interrupted, as four cores were too few |

- **B6 is not shown on a saturated host, nor in the hot stories.** In seeds 18003 and 18004 the cores were at most 2% idle when sampled. Waiting for a processor is the likely cause in the hot stories too, but none ran on a quiet machine.
- **C6, in seed 18003.** A sandbox took 3 to 5 s to start, and not 0.3. On one machine a move makes two in turn, a rehearsal and the instance. That is the known `ASlowTargetStallsAMovesConnections`.
- Every other promise for which [the list](../test/check/promises.md) names a rule or an errand held. Those with only tests, `directed.sh` or `earlier.sh` were not checked here, and neither was S14.

### Added to the checker

Errands now restart an actor, repeat a restart, change its memory limit, replace it by an import of its export, and look for each of its requests in the feed. One client reads the whole feed every 5 s: no record may change or be missing, and no total fall.
`key-change` makes a new key for the cluster, and then kills the leader and a worker. All held. None has a planted bug, and runs with `--from` leave the errands among them out.

The judge had three false alarms. Each fix accepts more, so each has a unit case on either side.

| Alarm | What had happened | Now |
|---|---|---|
| One move replaced two instances (seed 18006) | A worker had lacked the store for 20 s, and was drained a second before the call | That drain can explain one of the two ends, and still no loss |
| A connection was reset for no cause (the same) | The worker that forwarded it died. The actor had left it before its first answer, so the judge did not know of that host | The heads name the hosts before the first answer |
| A checkpoint returned an old generation (a run at c4ee46c0) | The actor was suspended in it, and the next instance never answered | A head that shows the next claim of that generation counts too |

The record of seed 18006 passes the mended judge. It was not run again.

### Other runs

- `TestUpgradeLosesNothing` in both orders, and nine more tests of upgrades and mixed releases, passed at 9654939e with 235eed42 as `-old`.
- Of the 186 older directed scripts, 132 passed and none gave a wrong result. The removal of a fork loop passed, with no other cluster of this check beside it.
  Two of the 132 ran twice, as their builds first timed out or met a rebase. One more, for `fsck`, passed once it looked for a blob's bytes where stores now keep them.
  One needs AMX, and the 14 minutes of a returning zone were cut short. The other 51, and those in Go, were not run.
- `TestARestartedWorkerSavesAnImagesActorAgain` with [its longer lease](bugs/tests-that-failed-by-chance.md) was read. Its assertions are the same, and the manual gives a crashed worker only the rest of its lease. The cause of its one failure remains an inference.

Not reached: a storm, which needs over 500 actors; a recovery of the store; 1,000 faults on one commit. The hot stories do not require that a mirror is used, and the logs show one in only three rebuilds.

## The check from eef90c09 to 60d81609

A model that had written none of the product ran these on six cores, mostly beside one to four other clusters or suites. It wrote the one fix below.
No run showed a lost acknowledgment, a torn cut, a second committer or a wrong byte. **Twelve of sixteen failed on pauses,** which [were mostly waits for a processor](pauses-that-actors-see.md#with-a-control) where that was measured.

| Commit | Seed | Stories | Faults | Pause, p99 (as workers report it) | Longest failover |
|---|---|---|---|---|---|
| eef90c09 | 19001 | At random, all kinds | 47 | **224 ms** (78) | 10 s |
| eef90c09 | 19003 | The new ones that need no hot actor | 24 | **170 ms** (73) | 3 s |
| eef90c09 | 19005 | `hot-crowd` | 1 | **341 ms** (127) | 6 s |
| eef90c09 | 19006 | The new `hot-` ones, coded | 22 | **375 ms** (105) | 3 s |
| eef90c09 | 19007 | At random | 67 | **113 ms** (66) | 15 s |
| eef90c09 | 19008 | `calm`, `blip`, alone on its cores | 2 | 63 ms (43) | |
| Before 424630dd | 9441832001 | Deaths and power cuts | 48 | 70 ms (28) | 21 s |
| 03d97385 | 9442390001 | Errands, keys, hasty stops | 11 | 89 ms (50) | 3 s |
| 03d97385 | 9442390021 | Recoveries, full and hung disks | 22 | **610 ms** (72) | 7 s |
| 03d97385 | 9442390022 | `upgrade` from 235eed42 | 13 | **168 ms** (77) | |
| 03d97385 | 9442877001 | Zones, notices, sick workers, coded | 33 | **253 ms** (76) | 53 s |
| 03d97385 | 9442879001 | Ten of workers. Interrupted | 16 | **430 ms** | 11 s |
| 03d97385 | 9442879002 | At random, `--direct` | 76 | **244 ms** (51) | 38 s |
| 60d81609 | 9443984001 | Thirteen `hot-` ones, coded | 36 | 98 ms (48) | Under 60 s |
| 60d81609 | 9443984002 | `hot-crowd` | 1 | **518 ms** (87) | Under 60 s |
| 60d81609 | 9444189001 | At random, all kinds | 21 | **298 ms** (66) | Under 60 s |

- **B8 and B10 were broken once,** in `TestPromisesHoldUnderFaults`: [a hung worker stopped every start on its machine](bugs/check-24-a-hung-worker-holds-the-ids.md). That is fixed.
- The 53 s were in `slow-successor`: the large actor came back on the worker with the slow link.
- Seed 19003 also met two errors of the new stories. The judge blamed a rebalancing for a death 13 s later, and the checker's client of the store had no certificate.
- Four more runs were ended early and have no verdict. In two, the new errands' actor had an `--interval`, and so no follower. One was `every-neighbour`, after 14 minutes.
- `directed.sh` kept all seven. Of the 131 tests that the list names, two failed, in the minutes of that stall.

`check verdicts` now gives each promise a verdict with counts, from histories and the output of tests. S8, S11, X7 and T4 have stories, and held. S12 and T8 have only their tests, which passed.
None of the fourteen new stories has a planted bug. No story has a disk that is slow and does not hang, or a lost zone without room; and nothing shows that `hot-death-in-stripe` hits a stripe each time.

### Others' changes, read a second time

| Change | Finding |
|---|---|
| 7ab994aa: a claim of a generation shows a rest | Too wide. A sleeper that had woken and answered could acknowledge the generation of its sleep. The suspension must now be no older than the last answer's epoch |
| 36f52456: a detour beside a move; an unheard first host | Sound. Neither excuses a loss, and the second covers only connections from before the first answer |
| 2248e85b: the simulator's lost zone | Both excuses were too wide. A follower is now full only of actors that it has followed, and a start counts as a move for a second. The longest took 0.15 s |
| 08284451: the wait for forks | Right. It now has a test that fails without it |
| feeb172b: news of settled blobs | Right. Its three commands are exactly those that succeed without reaching the catalog, and a refused one tells again |
| A lease of 5 s in `TestARestartedWorkerSavesAnImagesActorAgain` | Sound. The test is of saving, and its assertions stand. The story `restart` keeps the default lease |
| 424630dd: a rebalancing explains a move | It excused no loss of work. But it excused lost requests, pauses and replacements of actors that stayed. It now covers only those that left the worker |
| 8b7f991c: a held request keeps a server awake | Stricter, as no timer helps. It had dropped the check of the answer, which is back |
| f0eb2bdc, and nine old cases ported to new names and to shared pack files | As strict as before, or stricter |
| 9614151e, 7bca7ad1 and 643a6fe1 | Right, by reading. In the first, only a choice that is not JSON counts as damaged. One that cannot be read otherwise keeps an empty index waiting |

## 1,812 faults on fa4dbfbd

The independent checker's 25 runs took 28 minutes on fresh seeds from 9446387001, with up to nine clusters on 20 cores. The shared cases ran on the other 12, and the load was about 350. **Fourteen runs failed.**
Each of the 171 promises has a verdict: 146 were kept, and 25 are marked as broken by the events below. No acknowledgment was lost, no cut torn, no byte wrong and no actor stuck. The longest failover took 31 s.

| Event | Count | What we found |
|---|---|---|
| A connection was silent for 10 s | 19, in 6 runs | We traced two runs. In both, a move waited for its sandbox or its thaw for over 10 s, which is a known issue. In one, other clusters' starts stalled at the same moment. A later sample showed many threads waiting for the kernel's lock on networks |
| A connection was reset | 1 | Its actor was moved to a worker just as that was killed, so the reset was due. The judge had not heard from it there |
| Pauses over 100 ms at p99 | 4 runs, 103 to 126 ms | Workers reported 51 to 69 in those. The run with all 21 actors and the least company had 48 |
| An actor fell silent in an outage of the stores or the controllers | 3 | Each was in a move that took seconds |
| An instance was replaced without a cause | 1 | It was handed over, losing nothing, just after its worker's restart in an outage of the store. We did not find who had asked for that move |
| `TestTheFeedCountsThroughAnActorsWholeLife` | 1 | A worker's restart became a failover, which the feed recorded. We infer that it outlasted the lease |
| `TestTheFirstNodeThatReturnsToAZoneTakesOnlyItsShare` | 1 | The store refused new actors. Our guess is that slow nodes were taken for away, after the test's 4 s |

On the same commit and at that load:

| Suite | Result |
|---|---|
| Shell cases | 181 of 184 passed. Two could not run, and one had no result in 20 minutes |
| Go cases; earlier formats; the last release's manual; real programs, at six rounds | All passed |
| CRIU's suite | 289 of 293. The one beyond the usual three is `poll`, whose own timeout of 10 s passed |
| Upgrades from 235eed42 | All ten tests passed. The checker lost nothing in either order, but both runs failed on pauses (184 and 124 ms) and on silent connections |

With less load, those three shell cases passed, CRIU's suite had 290, and the store's test passed nine times of nine. The checker's failed runs were not repeated.

## After the save machine

A model that had written none of [the restructuring](save-machine.md) ran these on eight cores, two clusters at a time. The machine's load was 30 to 204 on 32 cores, and 82 at the median.
Of 463 faults, 170 were in runs with hot actors. No run showed a lost acknowledgment, a torn cut, a second committer, a wrong byte or a stuck actor. **Five of six failed.**

| Commit | Checker, seed | Stories | Faults | Pause, p99 (as workers report it) | Longest failover | Verdict |
|---|---|---|---|---|---|---|
| dd67bea7 | Go, 17995472001 | Twelve `hot-` ones, `forced-drain`, `drain-of-streams` | 68 | **118 ms** (34) | 16 s | **Failed:** pauses |
| dd67bea7 | Go, 17995472002 | At random, with errands | 165 | **140 ms** (55) | 23 s | **Failed:** pauses, and one `fsck` |
| 3aa641ec | Independent, 17995479253 | `--hot`, at 1 MB/s | 60 | **109 ms** | 6 s | **Failed:** pauses. Its 37 other rules held |
| 3aa641ec | Go, 17995479254 | Forced drains, deaths and restarts, with `durable-streams` | 34 | 66 ms (31) | 5 s | Passed |
| 6cc9a476 | Go, 17995482165 | As the first, with `durable-streams` | 42 | **109 ms** (38) | 14 s | **Failed:** pauses |
| 6cc9a476 | Go, 17995482166 | At random, with errands | 94 | **107 ms** (50) | 7 s | **Failed:** pauses, and four connections |

- **B6 is not shown by those runs.** None was on a quiet machine, or beside d18bb8b5; see below.
- **C6 was broken in the last run.** Two moves of one actor stalled its connections for 10 s. The load had just risen from 67 to 204, and each of the target's four sandboxes took 3.2 to 4.8 s. That is the known `ASlowTargetStallsAMovesConnections`.
- **The `fsck` is an error of the checker.** It ran during `store-outage`, and listed a generation as "cannot be read: store unavailable", as the manual says it does. The errand took every listed problem for damage. It now asks again after that one, and fails if it stays.

No verdict: "neighbours do no harm", which no run tested, and the 152 promises that the independent checker does not judge, except where the Go checker has a rule. `check verdicts` was not run.
Nor were coded packs, upgrades, `--direct`, `hot-crowd`, a recovery of the store, or the large, image and threaded actors.

No story drains an actor that has never been saved. A directed test of that [applied a durable request twice](bugs/a-forced-drain-lost-the-files-of-a-refused-actor.md#attempt-to-break-it), which was fixed before 3aa641ec.

The author of the restructuring then ran the last seed for six minutes on 0167a405 and on d18bb8b5, side by side on twelve cores each, at a load of 30 to 67. The faults differ, as they depend on timing.

| Build | Faults | Pause, p99 (as workers report it) | Longest failover | Verdict |
|---|---|---|---|---|
| 0167a405 | 86 | 49 ms (44) | 6.3 s | Passed |
| d18bb8b5 | 102 | 77 ms (40) | 8.2 s | Passed |

So no regression of pauses shows. The failures above stand: on a machine as crowded as that, actors see pauses of over 100 ms.

## The one save path

A model that had written none of the save path extended the checker while that path was built, read each mechanism as it landed, and ran these. The machine's 32 cores were shared throughout.

### What `--bursty` adds

Each actor rewrites 16 MiB in bursts of up to 16 s, with rests as long, on workers that may store 2 MB/s. Faults aim at an actor whose follower is at least 2 s ahead of the store.
Each new instance tells a word, its epoch and generation, in a datagram, on a connection, in a look-up, in its log and in files. The checker also waits for it in commands' output, answers, events and `inspect`, and reads the head as soon as one comes.

| Rule | Requires | Planted bugs that it has caught |
|---|---|---|
| `noneIsHeardEarly` | The head has the word's generation, and no epoch is heard from two | `unheard-link-is-open`, `unheard-takes-calls` |
| `firstSendsWait` | An instance's first connection and look-up succeed | `unheard-sends-time-out` |
| `followersCutsStand` | Any cut that `inspect` has shown on a follower is in the next instance | `outage-voids-cut` |
| `cutsGoOn` | The newest cut is never over 15 s old | `outage-stops-cuts` |
| `confirmedWorkSurvives` | A checkpoint, durable command, file write or move outlasts the wipe of owner and follower | `follower-confirms` |

The errands `exits-unheard` and `saves-followed` have no planted bug.

These were my wrong turns:

- **A slow store was no way to keep an instance unheard.** With 10 Mbit/s into each store node the claim alone took 30 s, and the checker could not read the head either. A limit on each of the successor's connections to the store holds uploads up, and lets swaps pass.
- **A checkpoint of every actor after each episode left the followers nothing.** It also took most of the time: 6.7 s for each fault, against 3.4 s without. A bursty actor must now have one in each minute, and at the end.
- **Three planted bugs went uncaught at first.** The judge excused a lost cut for a throttle that had lasted through an outage, so the story now lifts that as the outage begins. The witness's resolver was more patient than any unheard run, and now gives up after 5 s. And a worker that offers an unheard instance to calls is not enough, as the leader holds them until the start is answered: that bug now breaks both guards.
- The first stories often met no unheard run, and nothing said so. The report now counts them.

### Finds

| | What happened | Found by | Mended in |
|---|---|---|---|
| 1 | The leader passed over a living follower's cut, if the owner died within a heartbeat of its first cut to that follower: 4 of 102 failovers with `--as-s3` | `followersCutsStand` | 9c2689aa |
| 2 | A late offer could replace the cut that a salvage was storing, so that both were given up | Reading | 9c2689aa |
| 3 | An outage that ended just before the upload's limit counted against the deadline, and voided the cut | A planted bug's run | fe6c8dc6 |
| 4 | After one slow takeover a worker was avoided for five minutes, and stayed a follower. In 20 of 24 takeovers it then only stored the cut, and the actor started cold elsewhere | The count of unheard runs | 4f0024b7 |
| 5 | An outage that began within 3 s of a move, restore or restart stopped all cuts for its whole length | Reading, then `cutsGoOn` | 99644d16 |
| 6 | A follower that restarted dropped its cuts, and a resting actor's owner went on reporting them | Reading | 99644d16 |
| 7 | An outage that began 0.2 s after a move still stopped all cuts. I infer that the first cut went to the store before the follower was named, and so had no deadline | `cutsGoOn` | 3ac49566 |

### Runs

"Own" is Stet's own store, and "S3" is `--as-s3`. The load is the median of samples, on 32 cores, with the highest in brackets. Few checkpoints are requested of bursty actors, so p99 is the longest pause or near it.
No seed was run twice, and no limit was changed. **No run showed a lost acknowledgment, a torn cut, a second committer, a wrong byte, or a word of an unheard instance.**

| Commit | Seed | Store | Stories | Faults | Unheard runs met | Load | Pause, p99 (as workers report it) | Verdict |
|---|---|---|---|---|---|---|---|---|
| 87d64be6 | 59003 | Own | The unheard ones | 64 | Not counted | 42 (55) | 45 ms (31) | **Failed:** find 1 |
| c4a03585 | 59004 | S3 | Bursty | 81 | Not counted | 70 (109) | 51 ms (35) | **Failed:** find 1, four times |
| 13071670 | 59005 | Own | Bursty | 49 of 70 | 4 | 67 (99) | 58 ms (33) | **Failed:** a new errand read a file of a suspended actor, which the manual rules out. Interrupted |
| 13071670 | 59006 | S3 | Outages, restarts and calls | 63 | 1 | 67 (99) | 40 ms (30) | Passed. Its logs show find 4 |
| c81ca47c | 59007 | S3 | Early outages, and the errands' | 25 | 1 | 88 (156) | 54 ms (51) | **Failed:** find 5 |
| 3be00b19 | 59008 | Own | Bursty | 81 | 10 | 92 (155) | 73 ms (37) | **Failed:** finds 1 and 5, two false alarms, and an unasked move |
| 4dc93483 | 59009 | S3 | The usual ones, with errands, not bursty | 74 | 2 | 99 (126) | 64 ms (29) | Passed |
| 06c97392 | 59010 | S3 | Bursty, with `huge` and `tenant` | 81 | 28 | 99 (128) | 88 ms (36) | Passed |
| ade157f2 | 59011 | Own | Bursty | 105 | 7 | 150 (206) | **188 ms** (69) | **Failed:** pauses |
| ade157f2 | 59012 | S3 | A recovery, a key's change, full and hung disks, lost controllers | 36 | 4 | 172 (206) | 75 ms (32) | Passed |
| f47ef7c1 | 59021 | Own | Bursty | 300 | 34 | 184 (495) | **252 ms** (71) | **Failed:** pauses, two silences of 2 minutes, one stalled connection |
| f47ef7c1 | 59022 | S3 | Bursty | 300 | 69 | 171 (495) | **172 ms** (73) | **Failed:** pauses, eight stalled connections, one cut of 15.6 s |
| ebe87b38 | 59031 | Own | Bursty | 151 | 10 | 133 (160) | 47 ms (31) | Passed |
| ebe87b38 | 59032 | Own | Bursty | 151 | 8 | 129 (160) | 57 ms (46) | **Failed:** find 7 |
| ebe87b38 | 59033 | S3 | Bursty | 152 | 20 | 128 (160) | 70 ms (33) | Passed |
| ebe87b38 | 59034 | S3 | Bursty | 153 | 12 | 111 (159) | 54 ms (31) | Passed |
| 6f2e108d | 59035 | Own | `upgrade` from d18bb8b5, bursty | 14 | 0 | 40 (42) | 16 ms (19) | Passed |
| 8ef48025 | 59041 to 59043 | Own, own, S3 | `hot-early-outage`, 24 times | 59 | 0 | 23 (35) | 50 ms at most (41) | Passed |
| 5a73ce85 | 59051 | Own | Bursty | 152 | 14 | 68 (249) | **119 ms** (65) | **Failed:** pauses, one stalled connection |
| 5a73ce85 | 59052 | Own | Bursty | 151 | 5 | 62 (249) | **127 ms** (59) | **Failed:** pauses |
| 5a73ce85 | 59053 | S3 | Bursty | 150 | 14 | 71 (249) | 50 ms (59) | Passed |
| 5a73ce85 | 59054 | S3 | Bursty | 150 | 24 | 69 (249) | 80 ms (48) | Passed |
| 5a73ce85 | 59055 | Own | Bursty | 153 | 9 | 44 (150) | 33 ms (41) | Passed |
| 5a73ce85 | 59056 | Own | Bursty | 151 | 8 | 48 (150) | 68 ms (59) | Passed |

- **Seeds 59021 and 59022** ran side by side. All their violations but the pauses fell within four minutes in which other work took the load to 495. A sandbox then took 4 to 12 s to start, in both clusters, and many threads waited for the kernel's lock on mounts.
  The two silent actors were also refused again and again, as other mounts on the machine had their device numbers.
- **Seed 59051.** Its connection stalled in a move whose target took 12 s to start a sandbox, at a load of over 200. That is the known `ASlowTargetStallsAMovesConnections`. Its one pause over 100 ms, of 38, fell in that move's half minute.
- **Seed 59052** had two pauses over 100 ms, of 42: one of 117 ms at a load of 55, and one of 127 ms as the load began to rise. I did not find where that time went.
  Seeds 59055 and 59056 were run after those two had failed, with less beside them. They do not undo those failures.
- **Seed 59008.** The false alarms were of `cutsGoOn`: a restarted worker, or one with a new follower, shows no age for a cut that still exists. The rule now remembers the newest cut that was shown.
  The move followed 21 s in which no gateway reached a worker that had been killed and started again just before an outage. d18bb8b5 did the same in two of four directed tries, and 4dc93483 in none. I did not find the cause. [A likely one was found later](bugs/a-restarted-worker-was-deaf-in-an-outage.md).
- Four earlier runs, on a checker that was still being written, are left out. One failed on the slow store above, one passed, and two were interrupted.
- `hot-early-outage` has no sure way to put a first cut before the follower is named, so its passes say little about find 7.
- With limits on speed off, as in `go test`, `firstSendsWait` and `cutsGoOn` judge nothing, and `followersCutsStand` only the cuts of the last 10 s.

Not checked: separate machines, a real outside S3 service, actors of over 600 MiB, coded packs, `--direct` and zones with bursty actors, and the feed as a channel of an unheard instance.

## Holds, calm cuts and cuts in memory

A model that had written none of the changes since abb1fb0d ran these. **No run showed a lost acknowledgment, a torn cut, a second committer, a wrong byte, a stuck actor, or a word of an unheard instance.**
But five of the six runs on adeca46f failed, and 3 of the 588 failovers in its four long runs lost a cut that a follower had. No rule or limit was changed, and no seed was run twice.

### What the promises now say

- Promise 5 gives a follower up to 45 s from the death while its upload advances, where it gave 30 s. Its 60 s stand.
- An actor that does little is cut every 2.5 s, where it was 0.7 s. No promise bounded that, and `cutsGoOn` sees only 15 s.
- A follower's cut may be only in its memory. It never counted as saved, and the judge already excused its loss to a fault of the follower.
- Holds promise nothing but to change no byte and to end. Fifteen rows are new in the list: D40 to D45, C16, X8, X9, F11, F12, T18 to T20 and U8.
- The planted bugs `no-fence` and `load-hides-writes` were fitted to new code, and both were caught again. The others were only seen to apply.

### Runs

The first three had three shared cores. The six on adeca46f had 16, five clusters at a time, beside the project's suites: the load on 32 cores was 97 to 675, and 236 at the median.
The last two ran side by side on those 16, at a load of 125 to 630 in four samples.

| Commit | Seed | Store | Stories | Faults | Unheard runs met | Pause, p99 (as workers report it) | Longest failover | Verdict |
|---|---|---|---|---|---|---|---|---|
| 19d3e7c7 | 61001 | S3 | Bursty | 50 | 8 | **422 ms** (31) | 18 s | **Failed:** pauses |
| Just before 64dab018 | 61002 | Own | Bursty | 72 | 6 | 99.7 ms (61) | 19 s | Passed |
| 782f9d35 | 61003 | Own | The usual ones, with errands | 18 | 0 | 69 ms (29) | 35 s | Passed |
| adeca46f | 61011 | Own | Bursty | 200 | 18 | **121 ms** (58) | 24 s | **Failed:** pauses, find 2 |
| adeca46f | 61012 | Own | Bursty | 203 | 17 | **144 ms** (61) | 27 s | **Failed:** pauses |
| adeca46f | 61013 | S3 | Bursty | 200 | 39 | **130 ms** (51) | 25 s | **Failed:** pauses, finds 1 and 2 |
| adeca46f | 61014 | S3 | Bursty | 201 | 39 | **133 ms** (65) | 20 s | **Failed:** pauses, find 3 twice |
| adeca46f | 61015 | Own | `upgrade` from d18bb8b5, bursty | 13 | 0 | 82 ms (71) | None | Passed |
| adeca46f | 61016 | Own | The usual ones, with errands | 32 of 150 | 0 | 52 ms (26) | 18 s | **Failed:** find 4. Interrupted to save memory, before its verdict was known |
| d9b2bcda | 61021 | Own | The usual ones, with errands | 129 | 0 | 21 ms (22) | 13 s | Passed |
| d9b2bcda | 61022 | S3 | Bursty | 118 | 20 | 83 ms (33) | 32 s | Passed |

A bursty run has 16 to 73 pauses, so its p99 is its longest. The medians on adeca46f were 12 to 15 ms in the four long runs. The last two runs do not undo the failures, and their code mends none of them.

### Finds

| | What happened | Cause |
|---|---|---|
| 1 | A follower gave up its cut as the store came back from an outage of 13 s, and 17 writes, or about 2 s, were undone. It had had under 2 s in which to store it. | From the logs, and shown in the simulator. The upload failed late in the outage, which cancelled the read beside it. The next read waited for the store and succeeded, and only a failed one gave the time back. That code is older than abb1fb0d. |
| 2 | Twice an actor went on from a follower's earlier cut, and lost 14 and 6 writes that `inspect` had shown on a follower. | Inferred, as logs do not name followers. Each owner died within 0.4 s of showing a new cut, seconds from a change of leader, and one had just shown none, as after a change of follower. The simulator loses the cut every time in that order: a new leader cannot tell which of two holders began last. |
| 3 | Two moves failed with `aborted` for a failover that had ended before they began, 12 and 19 s after its death. One lost nothing. In the other a later failover fell within the call, and the error named the earlier. | Not found. Each came within 3 s of a kill of all three controllers. It resembles `ALeaderWithoutItsCalendarBlamesAnEarlierLoss`, but no machine had rebooted. |
| 4 | Four connections stood still for 10 s in two moves, and a request to a sleeper timed out after 10 s. | Within one minute, sandboxes took 3 to 12 s to start in all five clusters. A later sample showed threads waiting for the kernel's lock on networks. That is the known `ASlowTargetStallsAMovesConnections`. |

The commit "Leave out an outage that ends just after a takeover's upload has failed" mends find 1, with a test that fails without it. No run of the checker has had it. Find 2 is the known issue `ANewLeaderTakesTheCutOfAReplacedFollower`.

### Verdicts

`check verdicts` had the eight histories from adeca46f on, and no log of tests. Of 191 promises, 60 were kept, and 39 in part, as the rest of their judges are tests.

| Promises | Verdict |
|---|---|
| B6 | **Broken** at that load |
| D38 | **Broken** by finds 1 and 2 |
| D5 | Marked as **broken** by find 3, which is a false report and no ended instance |
| C6, G4, R3 | **Broken** by find 4. D3, C1 to C3, C5, C12, C15 and C16 share its rule, and no byte was wrong |
| D11, D14, D16 to D21, D24 to D28, D34, D41 to D45; S7, S8, S11 to S20, S22; G6 to G8; C4, C7, C10, C11, C13, C14; A8, A14, A15, A17 to A19, A24 to A26; X7, X9, L2, L3, R5; F6, F9 to F11; T4, T7 to T20; P5, P6, U4, U7 | No verdict: they have only tests, or stories that these runs did not draw |

So no record has secrets, swap, or a first cut on a follower as such. The checker's throttle is so slow that no upload should count as advancing, so it does not aim at the 45 s either.
Nor were these run: coded packs, `--direct`, `upgrade-reversed`, `earlier.sh`, `directed.sh`, the `huge` actor, and separate machines.

### Second readings

| Change | Result |
|---|---|
| Warm templates, 13dbaa32 | [One race](template-builds.md), now mended |
| The owner of what `stet cp` copies, 12ca1f3f | Right for set-id files, links and read-only directories, in a new and in an existing directory |
| Held output at an exit, 74acd508 | Its last line was also shown before a restart and a suspension. The rule for small windows was only read |
| Node tokens, 3cae8990, and grants, cb15c5c1 | No fault, by reading only |

## 1,926 faults on b3655e5b

This is version 7's product, but for [one later condition](bugs/a-failover-waited-for-a-removed-holder.md). The checker's runner had written three lines of it, the fix under "Second readings" below.
**No run showed a lost acknowledgment, a torn cut, a second committer, a wrong byte, a stuck actor, or a word of an unheard instance.**
**But every run failed on pauses,** and one of 750 failovers lost a cut that a follower had. No rule or limit was changed, and no seed was run twice.

### Runs

955 faults were on Stet's own store and 971 with `--as-s3`. They met 3,918 acknowledged checkpoints and 155 unheard runs.
Each cluster had two cores or less, which were saturated, and the load on the machine's 32 was 190 to 920, and 300 at the median. So these runs cannot say whether pauses hold on a fit host.

| Seed | Store | Stories | Actors | Faults | Failovers | Pause, p99 (as workers report it) | Longest failover | Failed also on |
|---|---|---|---|---|---|---|---|---|
| 65011 to 65014 | Own, own, S3, S3 | Bursty | 5 or 6 | 55 | 29 | **337 to 558 ms** (50 to 73) | 14 s | Find 3, in 65012 |
| 65021 | Own | Bursty | 3 | 202 | 67 | **643 ms** (77) | 28 s | |
| 65022 | Own | Bursty | 3 | 208 | 76 | **584 ms** (113) | 41 s | Find 2, twice |
| 65031 | Own | Bursty | 3 | 248 | 109 | **535 ms** (95) | 19 s | Find 1 |
| 65023 | S3 | Bursty | 3 | 220 | 82 | **417 ms** (56) | 30 s | |
| 65024 | S3 | Bursty | 3 | 212 | 112 | **531 ms** (100) | 32 s | |
| 65032 | S3 | Bursty | 3 | 257 | 81 | **259 ms** (69) | 15 s | |
| 65033 | S3 | Bursty | 3 | 256 | 119 | **203 ms** (62) | 34 s | |
| 65025 | Own | `upgrade` from d18bb8b5, bursty | 5 | 13 | 0 | **793 ms** (103) | None | Find 2, five times |
| 65034 | Own | The usual ones, with errands | 5 | 224 | 69 | **105 ms** (49) | 24 s | Finds 3 and 4 |
| 65035 | Own | A revocation, a key's change and two recoveries | 2 | 11 | 1 | **136 ms** (52) | 3 s | |
| 65036 | Own, coded | A lost zone, a store node that leaves, a notice, a greedy neighbour | 3 | 20 | 5 | **211 ms** (73) | 4 s | |

- The first four were interrupted after five minutes, as they were too slow to reach 1,000 faults. The rest have fewer actors for that reason.
- The upgrade lost no work, but its one unplanned kill caused no failover.
- In 65034, 50 of 513 errands had a step that failed openly. They were spread over all kinds, and were not read one by one. `directed.sh` kept all seven.
- Seed 65001 ran on 6c03bdd6, with 18 stories that no run draws, and was interrupted after 35 faults. It **failed** on pauses (134 ms) and on 37 stalled connections, as in find 2.

### Finds

| | What happened | Cause |
|---|---|---|
| 1 | An actor went on from a follower's earlier cut, and lost 6 writes, or 0.6 s, that `inspect` had shown on a follower. Its owner was cut off 0.7 s after that cut. | Inferred, as the logs name no follower of a calm actor. Its follower had been cut off, replaced and had just returned, still with a cut of that epoch. A follower reports only a new epoch, so if it is named again, only the owner tells of its next cut, up to a second later. The simulator loses the cut every time in that order. It is the known issue `AFollowerThatIsNamedAgainHoldsItsCutUnnoticed`. |
| 2 | Seven connections stood still for 10 s. | Each was in a move that took 21 s or more. That is the known `ASlowTargetStallsAMovesConnections`. The upgrade's five came in its first two minutes, between workers that were still d18bb8b5's. |
| 3 | Twice an actor was silent in an outage: of the controllers, and of one store node. | Each was in a routine move of 5 or 15 s, and was being rebuilt on its target. It lost nothing. |
| 4 | `fsck` of a fork listed a generation as "cannot be read". | An error of the checker. All three store nodes were cut off, and the error was a dial's timeout. The errands allow for an outage there, and the check of forks does not. It is not mended. |

### Verdicts

The list now has 224 promises. The 33 new ones are D46 to D53, S23, C17, C18, X10, F13, T21 to T24, and those on templates (E), swap (M), and joining and Kubernetes (J).
`check verdicts` had the 15 histories and the output of `directed.sh`, and no log of tests. It finds 67 kept, 45 kept in part, 21 broken and 91 untested.

| Promises | Verdict |
|---|---|
| B6 | **Broken** at that load |
| D38, D49 | **Broken** by find 1 |
| C6, U5 | **Broken** by find 2. D3, G4, C1 to C3, C5, C12, C15 and C16 share its rule, and no byte was wrong |
| D7, G5 | **Broken** by find 3 |
| A2, F1 to F3, F12 | Marked as broken by find 4, which is the checker's |
| D18, D25, C7, A15, L3; and in part D11, D24, D27, S7, S8, S11, S16, C4, A14, F6, T4, T14, P5 | Kept. These had no verdict last time |
| D17, S14; and in part D26, D28, X7 | Kept on 6c03bdd6 only. C10 had its stories there, and shares the rule of the stalled connections |
| D15, S17 | No verdict: their stories were not drawn |
| D14, D16, D19 to D21, D34, D41 to D48, D51, D53; S12, S13, S15, S18 to S20, S22, S23; G6 to G8; C11, C13, C14, C17, C18; A8, A17 to A19, A24 to A26; X9, X10, L2, R5; F9 to F11, F13; T7 to T13, T15 to T24; all of E, M and J; P6, U4, U7 | No verdict: no record can judge them. [The list](../test/check/promises.md) names the tests of each |

So no record has secrets, templates, swap, joining or Kubernetes. No test covers the bound of A8, a cloud's own S3, a build beside Docker's, two real kinds of processor, or the chart with a bucket, an autoscaler or a spot notice.
Nor were these run: `--direct`, `upgrade-reversed`, the planted bugs, and the `huge`, `threaded` and `cramped` actors.

### Second readings

| Change | Result |
|---|---|
| A new leader compares its followers' cuts, c61babee | [It lost cuts in another order](bugs/a-new-leader-took-the-earlier-cut.md), now mended |
| A takeover's earned time, c47fee35; losses dated by the index, 2e570688; a fork's wait for shared blocks, 03ebbdf8; swap off by default, 3c8685b2 | No fault, by reading. The runs above had no wrong `aborted`, and no cut that was given up without a cause |
| The long turn's judge | It missed stalled echoes and failed checkpoints, and now has rules for both |
| `proxy/silence.go`, the leader's changes for scale, the last rules for HTTP/2, half-live frames, init's priority, the spacing of hot cuts, and a drain's deadline | No fault, by reading only |
