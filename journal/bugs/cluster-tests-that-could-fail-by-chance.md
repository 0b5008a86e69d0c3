# Cluster tests that could fail by chance

All of `test/e2e` and `sdk` was read, and run on nine cores of a machine at a load of 150 to 1,000. Two changes, which were not kept, widened the races:
a quarter of the commands began up to 3 s late, and a killed node's process came back 3 s late.

## Causes

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `TestOneOfFiveHotActorsLeavesItsWorker` | Its store took 19 GB in 70 s, of 56 that were free | Five actors changed 450 MiB a second, with no limit on their commits. Any test beside it could meet a full disk | A bandwidth of 4 MiB, which leaves 2 GB. It runs as on S3, where a store that lags makes no actor hot, so its pace still decides. It also waits until all five are heard: four used to pass at once |
| `TestAnImageRunsAsWithDockerAndOutlivesItsSource` | Its `df` showed less than 39 GB | A worker withholds what the host's disk lacks, and the test above took that | The worker has a tmpfs of a terabyte |
| `TestUpgradeInPlaceKeepsActorsConnectedAndFiltered` | A datagram reached the host, once | Probably the product's: see below | The actor is silent at each flush, and knocks right after it |
| `TestNoLaterWorkerKeepsAnUnheardInstance` | The outside never heard the heir | The worker had a second directory beside the instance's, so the test found neither, and put its cues in the host's `/run` | It goes by the actor's id |
| The other tests of unheard instances | 3 of 7 cases, with late commands | The gate never held a head, so each case had to end within the adoption's 10 s | It holds them from the first upload |
| `TestNoRepetitionReachesANewActorOfTheSameName` | Both cases, with late commands: the TypeScript client gave up | A client's 30 s count from its call's first attempt, and the test's excuse from the later silence | The excuse counts from the calls too |
| `TestAReplyOutlivesItsReadersHost`, `TestAnActorWorksAndIsSavedOnADiskThatAStrangerKeepsFull` | A failover, with a late restart | They crashed a worker beside an idle one | `CrashWorker`, which also demands the same instance |
| `TestConnectionsSurviveMovesRestartsAndADrain` | The same | The same | `CrashWorker` for three of its four crashes of the actor's worker |
| `TestPackagesAndTheirManuals/python` | It took 101 s of its 180 | A whole suite had the time of one wait. It also gave a server only 2 s to start | Four times as long, and a minute |
| `TestOnS3FollowersAreNearAndCommitsFarApart` | By reading | It read the follower's name right after the start | It waits for one |

`TestDurableConnectionsOutliveEveryFailover` wrote 10 GB. It is a fault test, so its workload stays. Its store sheds history well before the disk is full.

## A packet that is under way at a firewall's reload

The worker's rules [make a packet's source good](inventory-D3-firewall-reload.md) at one hook, and judge the packet at a later one. A flush between the two lets it through.

| Sender | Flushes that let a packet through |
|---|---|
| Four threads without a pause | 8 of about 440 |
| The same without flushes | None in 9 s |
| Three threads, at a lower load | 0 of 150 |
| One thread, each packet delayed between the hooks | 4 of 5 |

That is a known issue now, and d18bb8b5 has the same rules. To close it, the source would have to be made good only after the verdict, but connection tracking needs it before. That was not tried.
At the test's 50 packets a second the first row predicts far less than one failure in a thousand runs. So this is the only way that was found, and not shown to be the one that the test met. Its message now says when the datagram was sent.

## Left as they are

| Test | Why |
|---|---|
| `TestConnectionsSurviveMovesRestartsAndADrain/direct` | **It still fails if one of two restarts outlasts the default lease.** No cordon helps a worker that forwards connections, and a longer lease would change a fault test's timing. That happened in one of seven plain runs, on five cores at a load of 340, where a restart took 2.2 s. It failed another of those when the machine's disk stalled: three moves took 30 to 52 s, and its connections have 3 minutes for all |
| `TestADrainedFollowerMayBeSwitchedOff` | It needs the owner's report within 5 s. Reports go with renewals, so an owner that late has lost its lease |
| `TestAFollowersCutFailsNoDrainAtItsDeadline` | A link that is not slow lets the commit end sooner, which can only make it pass |

## Runs

Counts include subtests. The builds are from cf52f31b to b3655e5b9.

| What | Passed | Failed |
|---|---|---|
| `test/e2e`, whole | 373 | The firewall's reload |
| Its new and changed tests, with late commands and restarts | 90 | Four cases of unheard instances |
| Nearly all its others, the same way | 271 | Four cases that crash a worker |
| Unheard instances and followers' drains after the fixes, the same way, three times | 49 | None |
| `sdk` and `sdk/e2b` | 52 | None |
| `sdk` with late commands and restarts | 25 | Both cases of the replaced actor |
| `sdk/e2b` with late commands, five times | 111 | None |
