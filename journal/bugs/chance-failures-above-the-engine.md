# Chance failures above the engine

These are of every package but the engine's, the host's, `test/e2e`, `test/fidelity` and `sdk`. They ran some 750 times in all, plainly and under the race detector, on six cores of a machine with a load of 200 to 1,000.
Most small packages ran about 4 times each way, and their newest tests 20 to 200 times. `test/clustertest` ran whole 16 times, 9 of them with delays, `internal/cli` and `internal/store` 3 times, and `test/check` twice. So a failure that comes once in 50 runs may be left.

| Test | Cause | Fix |
|---|---|---|
| Every property test, in 31 packages | `rapid` drew new cases in each run of CI. None failed here. | `.ci/run` sets `RAPID_SEED`. The targets of `make` still draw new ones. |
| `TestAStoreMakesRoomForTheWorkersOnItsDisk`, once | It made one attempt, and a sound store that is busy may refuse that. So did the store's contract and about 25 other tests. A swap that goes to two nodes can also stay open, which fits an earlier failure of `TestContract/commits`, but was not seen. | `blobtest.Settled` repeats a call that has no definite answer, as often as Stet does. The contract passed on a store that lost every sixth to eleventh answer. |
| `TestARetiringNodeEndsHTTP2AfterAnUploadAndNotWithinIt`, once | Its handler read a variable that the test set after the server's start. The race detector sees no order in a relay's raw sends, so only a buffer that passed through a `sync.Pool` gave one. | An atomic pointer |
| `TestARecoverySharesNoStateFromBeforeTheSharing`, once with delays | [A fault of the leader](a-slow-call-was-told-of-an-old-recovery.md) | There |
| `TestCopiesThatLagDoNotCountAsFreeRoom`, once | It wanted 15 right readings in a row, while two repairs failed each second and moved the figure for a moment. On a slow machine 15 readings outlast that second. | The repairs now fail before they take room, and the assertions are the same. It passed 45 runs, and failed 3 of 3 with the product's fix taken out. Holding the repairs up was tried first: the node then takes its disk for stuck. |
| `TestAPlugTellsOfQuestionsAndAsksThemAgain`, by reading | A signal ends its `poll`. | It polls again. |

## Ways to provoke them

Each is an overlay for `go test`, and none is committed.

| Overlay | Result |
|---|---|
| `sync.Pool` drops all that it is given, where the race detector has it drop a quarter | It showed the relay's race at once, and no other in 13 packages. Taking away the order that `syscall.Write` gives showed none in three. |
| Random delays of up to 100 ms in `blobtest.Memory` and in the relays of `test/clustertest`, and of 400 ms in its checks | The leader's fault, in one run of eight |
| The same, with 120 ms for each read of a head | `TestADrainEndsWithOneInstanceOfEachWhoeverDies` began its drain with 38 actors of 40, after 38 s. Probably two had been moved for being unsaved. Left alone. |
| Delays of up to 150 ms between store nodes | The test of thirty nodes once waited over a minute for its last dismissal. That needs 192 answers without a failure, and takes under a second without the delays. Left alone. |
| A hash of the times of all events in `test/sim` | Two runs of four seeds agreed in all 2.9 million steps, so a seed decides a simulation. |

## Not found

`TestAForcedDrainSavesWhatItCan` passed every run, so its earlier failure still has no cause.
A third run of `test/check` passed a limit of 15 minutes, where CI allows 40, with no failure until then.
All 63 known issues showed.
