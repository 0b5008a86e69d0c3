# An independent checker for the promises

Each package had its own fault tests, written by whoever wrote the package. Nothing held the whole system, under mixed faults, against
what a client was told. The checker was written from the design and the docs by a model that had not written the system, and extended to the later features by two others.
All local figures come from a shared 32-core VM.

## Decisions

| Choice | Why | Only reasoned about |
|---|---|---|
| Recorder, judge and fault source are apart, joined by one history | A saved run can be judged again when a rule changes. The same two parts serve other machines. | Assertions inside each story, as in `e2e/` |
| Every request is a counted write, and the actor notes its count at each new epoch | Says exactly which answered writes each instance inherited, with no clock | Comparing generation numbers alone, which would pass a cut with old content |
| Every end of an instance needs a cause, and every lost write a fault | One rule covers drains, blips, outages and false failovers | A rule for each story |
| Datagrams take their epoch from a mapped file inside `sendmsg` | A cut between reading the epoch and sending would make a new instance look old | TCP, whose retransmissions hide a sender that gets no answers |
| Bugs are planted with `go build -overlay` | The product has no switch that breaks it | Build tags |
| Each feature has an actor of its own, and the durable, self-saving and sleeping ones have no routine checkpoints | A routine checkpoint would save the write that the feature had lost | Turning every option on for every actor |
| A rollback's target is bracketed by two counted writes, and a later checkpoint is acknowledged before the call | An instance's own count then says whether it came from the target, with no trust in generation numbers | Reading the manifest |
| A call's first attempt is cut off within 200 ms, and old calls are sent again later | Faults alone seldom make a client repeat a call | Lost replies injected in a proxy |

## Bugs found

| Bug | How it showed | Fix |
|---|---|---|
| One flipped bit in the last record of Pebble's manifest made it drop a whole table, silently, and replay the later log. The node's stamp was current, so its peers vouched for it. | A store node panicked at every start (`missing log entry`), after 31 faults. Had the hole missed the Raft log, it could have served a catalog that lacked objects. | The stamp is a chain of keys, so a hole leaves a trace and the node rejoins as new. `TestFlippedBitLeavesNoHoleInMetadata` fails without it. |
| A flipped bit in Pebble's `OPTIONS` file barred every start. | The test above. | The file is removed before opening. |
| A leading controller that was cut off from the workers, but not from its peers, failed nothing over. The store had the same gap. | Two actors were still down after 3 minutes. The story came from reading the code. | The leader yields to a controller that keeps reaching what it does not. Actors were back in 22.4 s at most, in 6 rounds. |
| One `move` moved its actor twice, the second time 0.5 s after the call had returned. Nothing was lost. | Once, with seed 72, as a controller that had been parted from its peers came back. Probably it delivered an attempt that the client had given up and repeated elsewhere; that is not proven. | Every call that changes something now has a [request id](request-ids.md). |
| Two flipped bits in a store's metadata left Pebble naming tables that did not exist, an error that it does not class as corruption. | The node failed every start, with seed 108. Nothing was lost. | A missing table, or one of the wrong size, makes the node rejoin. |
| A worker reported its caller's expired deadline as `failed_precondition`, which is final for a request id. | One fork failed with no fault near, with seed 107. | Such a call now ends with its context's error. |
| An actor whose host had died was suspended before it was restored. A checkpoint then returned its last generation, in the same epoch, though that lacked writes answered before the call. | Promise 1 on the large actor, soon after it began to be suspended often: 13 times in 406 faults. | The head says `abandoned`, and the call fails. The judge is unchanged, and `ack-of-abandoned` plants the bug. |
| A repeated rollback named generation 59 where its first answer had 58. It took effect once. | Once, with seed 227. Probably the first answer was sent but not kept, as its deadline had just passed; that is not proven. | A success is kept even then. No run has been made since. |
| A leader died as it committed a rollback, and the next committed it again. The actor had not run in between. | Once, with seed 235. | None yet. The docs state it, and the judge still reports it. |
| The docs said that `checkpoint` always takes a new cut. For a suspended actor it returns the last generation. | Repeated generations during `down`. | The docs. The behaviour is safe. |

Found after 5cecbc3, as the lifecycle, the short lease and connections were being written:

| Bug | How it showed | Fix |
|---|---|---|
| A worker that woke from a hang finished a stale rebuild, and ended the newer instance on the same kernel to get its device number. | A lost write with no fault on that worker, with seed 401. | Only a copy of a lower epoch is ended. |
| A checkpoint or move that was held up on its way to a controller succeeded after a failover. The client had reported only the time between its attempts. | Promise 1 for four actors on separate machines, when a paused worker and a cut-off controller met; then promises 1 and 7 with `death-in-slow-call`. | Clients ask for losses after any call of over 250 ms. `slow-call-hides-loss` plants the bug. |
| One start that could not finish on a worker without the store made the leader seal that worker's lease. | All its healthy actors went back by 12 s, with seed 413. | The worker gives up that one epoch. |
| `node recover` fenced an actor that showed as moving, and recorded no loss. | A checkpoint that was waiting succeeded without 120 earlier writes, with seed 413. | It spares such an actor, and a fence records its loss. |
| An upgraded HTTP connection that a death cut ended in good order. | In every run with a `streaming` actor. | The gateway resets it, also when it is killed itself. |
| A forwarder waited two minutes for an actor that had failed over. | A drain of an empty worker hung for that long, with seed 405. | It gives up once the head shows the loss. |
| An actor that filled its worker's disk cost a neighbour work. | Promise 10 with seed 403. It was known. | [The largest volume goes short first](worker-disk.md). |
| A paused worker held the machine's lock on device numbers. | A local failover of 33 s, with seed 409. | Others wait for a stopped holder once, for 2 s. |
| Controllers that had lost their disks answered a fork without URLs. | The checker could not reach the fork, with seed 410. | Such calls wait for a gateway. |

## Wrong guesses in the checker

- It took that repeated generation for a violation. It now accepts one only between a suspension and the instance that begins from that very generation.
- It saw "an outage of the store alone" that began a second after all controllers had been wiped, before they had read the store. Faults now form
  one storm until a lease has passed or the cluster has been seen mended. The limit is in `docs/promises.md`.
- It caught the first planted `no-epoch-test` under promise 1 only, because no read of the head fell between the takeover and the stale commit.
  An instance's own origin now counts as such a read. In a second run the stale commit lost its race and never happened, so the bug now also skips the test in `Reclaim`.
- It excused any failover while one store and one controller were down together. It now needs most of one role to be down.
- The actor renamed a file that it held open, so the planted torn cut failed the restore by name before the actor could notice it.
- It compared an acknowledgment only with the next read of the head, so in one run of `ack-before-sync` a later loss counted against other promises but not 1.
  Every later read now counts. The clean histories below were judged again and stayed clean.
- It missed `stale-reads` in one run of three. Probably each store client was waiting on a swap while its server was cut off. Each server now also has a client
  that only reads, and the bug gets more partitions; three seeds of three then caught it. Only one row below had those readers.
- It did not catch a planted reply before its commit: the commit followed so soon that neither of two deaths fell between them. It now reads the head after each durable reply.
- It did not catch a rollback to the wrong generation, because Stet noticed and failed the call. A fork, rollback or command that fails now needs a fault or a suspension.
- It missed two planted bugs in loading on demand, in four runs. The first bug failed its own load, and was replaced. For the second the guess was that memory came in before the program had
  written any. But failovers and small moves had meanwhile stopped loading on demand at all, as a build with print statements showed. The large actor is now suspended and resumed.
- It took the generation that `node recover` commits again, a million higher, for a second rollback.
- It took a checkpoint between a rollback's stop and its commit for a repeated generation, with seed 109. The head was suspended in that generation for the whole call, which the docs allow.
  The rule now accepts that, and only with such a head.
- It counted every block server as an instance. A move that is called off leaves one with no volume for up to four minutes, which ended seven runs as stuck. Such processes were seen in three
  live clusters, and inferred for the runs that ended. Only a server with a volume open now counts, for each worker by itself.
- The planted `runs-after-last-cut` had gone stale: a new guard failed all its handovers. It now removes that guard too.
- It let a move that failed with `aborted` explain the end of an instance, so a planted bug that ends the source when the target fails was missed unless a write fell into the gap.
  A reported loss now needs a fault on that worker. The first form of that rule blamed a copy that had died with its worker's process before it ever ran, which the design allows.
- On one kernel a standby for a living worker is only a rehearsal, so a planted stale copy was never kept. The bug now keeps it, as separate machines do.
- Two planted bugs in the lease did nothing once the short lease had its own path, and one in durable replies made the worker save without end, which hid it.
  The test that a bug's text still applies cannot tell; only `plant` can.
- A disk that the worker does not share at all kills the greedy actor before any small neighbour needs a block, so that planted bug was replaced.
- On separate machines the script that failed them restarted a worker before the old process had let go of its directory, and did not try again. The judge rightly called that stuck.

## Review of changed tests

Every test that differs from ddd961b was read for a weaker assertion, limit, timing, workload or seed.

| Test or rule | Finding |
|---|---|
| `TestACutLetsThreadsLeaveTheVDSO` | Weaker: for held cuts it had come to trust the engine's own flag. It reads the saved instruction pointer again. |
| A suspended actor may repeat its generation | Sound. The writes before that checkpoint are still required of every later instance. |
| Faults under a lease apart are one storm | Sound on one machine, where each episode ends with the cluster seen mended. `watch` sees no mending, so faults on the VMs now come over 6 s apart. |
| `no-epoch-test` disables two checks | Sound. `Reclaim` can fence the instance before it tries to commit, so with one check gone the bug shows only by a race. |
| `downLeavesNothing` with pidfds | As strict. Pid reuse is plausible for the one failure, with `pid_max` at 32,768, but not proven. A process that really stays in state D would fail the new test too. |
| Promise 8's exception for a worker killed while memory loads | A real narrowing of the promise. The judge allows it only for the large actor, within 3 s of its first reply, and only back to the same generation. |
| `TestARushTakesBreathersAndEndsWithItsLastUser` | Now skips on a small host, where no rush is granted. Its check of `Reset` is skipped with it. |
| The API's port answers 401 to a stranger, in place of a TLS alert | Follows from tokens. The other ports are tested as before. |

The second review, of what changed after 5cecbc3:

| Test or rule | Finding |
|---|---|
| The count of leftover instances, `<=` where it had been `==` | Weaker. A search that found no process at all passed, as did a leftover in the place of an actor that had just left. It now compares actors' ids, and requires exactly one volume and one tree of processes for each. `old-instance-stays` plants the bug. |
| A repeated generation during a rollback | Weaker. Any rollback since the last reply excused it, also if the old instance went on answering or the rollback had long returned. Both are violations again, each with a scripted history. |
| The commit that `node recover` renumbers | Weaker. One recovery excused any generation that came back a million higher, at any time in the run, and so a return to an older one. It must now be the newest, and appear during the recovery. |
| `TestCallsWaitThroughAFailover`, `TestADrainEndsWithOneInstanceOfEachWhoeverDies` | Stricter. They expected success through a loss, and now expect `aborted` with its text. Every later assertion stands. |
| The planned restart in `TestALiveWorkerIsNeitherFrozenNorFailedOver` waits 50 ms for its grant, not 10 | Sound. The simulation moves in steps of 10 ms, so a grant takes 30 ms, and the real worker waits for it. |
| The tolerated interruption is 1 s, not 2 | Follows the lease, as the changelog says. The bound on a stop in an outage went from 2 s to 1 s with it. |
| `TestWritersBeyondATwinLeaveLittleForThePause` takes a worker's priority | Sound. Its limits and workload are the same. |
| Two actors in `test/e2e` became busy loops, another blocks its cuts in another way, and a story calls `__clock_gettime` | Sound. Each would have stopped testing anything, and no assertion changed. |
| `TestRoutineCollectionIsExactAndReadsNothing` commits once more | Sound. A compaction's pack waits for the next generation, and the comparison is still exact. |
| `TestClocksStartWhereTheyAreTold` lets the boot clock start one tick late | Looser by 10 ms in one direction, for a deliberate rounding. |
| An actor may be lost while it is being fetched, if its worker is cut off from the store for over 10 s | A new exception in the judge, for a new and documented eviction. It covers no actor that had been running for 3 s. |
| The short lease's safety argument | No hole found by reading. A sealed majority meets every majority of votes; a voter that has forgotten its seal counts only after a grant that was asked for since, which neither the leader nor the store gives; and one testimony must know the store's last renewal. It assumes that no two running controllers have one name. |

## The third review: every exception in the judge

A model that had written neither the system nor the checker held each excuse in `judge` against the design. Each change has scripted histories in `TestVerdicts`.

| Rule or exception | Verdict |
|---|---|
| Promise 9 left every `aborted` move to another rule, after seed 502 | The complaint of that run was wrong, but the mend was too wide: an `aborted` that named another actor escaped both rules. A move that names its own actor's loss now looks back to that actor's last answer, and needs a fault there. Every other failure is judged as before seed 502. |
| A call need not report the loss of an instance that was loading | Weaker than promise 7, which has no such exception. Removed. |
| A raw call of over 250 ms need not report a loss | Weaker than promise 7, and every call that meets a failover is that slow. Removed, with the fix in the system. |
| A jump of a clock was a fault like any other | Weaker. It made a blip beside it excuse a failover, let any move fail and any connection stall, and hid outages. The judge now leaves jumps out of the history. |
| The age in `inspect` is not judged for a minute after a jump | The manual has no such limit. Removed. |
| No actor is judged in an outage that any move of it overlaps | Weaker than promise 8. Only a move that had begun by the start of a store's outage may wait, since its swap may be in doubt. None may in an outage of the controllers. |
| A line on a connection may arrive any time after the next instance was heard | Sound through a move. After a failover it now needs a fault on a node that relays it, which is the network's delay in the limits of promise 6. |
| A connection may stall for 10 s during any fault anywhere | Too wide. It needs a fault on a worker, gateway or egress node, or on most of a role. |
| A stall counts only with the limits on speed | Sound. They are on in every run but the one in `go test`. |
| A drain that names any connection excuses all on its worker | Too wide. It must name this actor's. |
| An outbound connection may end in good order if any worker is killed | Against the manual. Removed. |
| A fork may lack its URL once the controllers have lost their disks | The system was fixed and the excuse stayed. It now needs the gateway to be away too. |
| An actor that is loading fails over when its worker's process is killed | Sound. That is a fault of its host, so promise 5 applies, and it must go back to the same generation. |
| One that is being fetched fails over after 10 s without a store that others reach | Sound. Promise 8 is about an outage of the store, where it must wait; `outage-in-long-restore` holds it to that. |
| The blip and the bound on a stop are 1 s, not 2 | The first follows the lease, the second is stricter. The design names neither. |
| Resting actors give no pauses | Sound. They have no thread that reads the clock. |
| A repeated generation in a rollback; the commit that `node recover` renumbers; the count of leftovers | As strict as the second review says. |
| Request ids are forgotten with most controllers' disks | Sound. The design does not promise ids, and the manual states this. |

One rule was then narrowed. With seed 733 a move took effect as all controllers were wiped, and its repetition, whose id they had lost, failed at another target. The judge took that error
to mean that the actor must not have moved. It now lets such a call explain a move, and still no lost write.

The planted `history-stays` was no longer caught: a full store now frees itself after 70 s even with that bug, within the recorder's patience. The judge now allows 60 s without a checkpoint.
`rest-hides-writes` was missed once every witness printed its writes, since unsaved output also ends a rest. The resting one prints nothing.

The list of promises was drawn up again too. It lacked a labelled generation that stays, output that is whole across moves and failovers, `last_loss` in `inspect`, `drain --force`,
drains between machines, faults of an egress node, and restores long enough for a fault to fall into them. All are checked now.

## Seed 302: "a suspend lost work"

The judge was wrong. A request was sent while a suspension was under way, and the gateway held it. The suspension returned, the request woke the actor, the
new instance answered it, and its worker was killed 8 ms later. That write was never saved, and nothing had promised that it would be.

The rule took a call as concerning an instance if it returned after that instance's last request was *sent*, and looked for faults only until the call's return. So it
blamed the suspension for an instance that came after it, and missed the kill. The run's history was not kept. A scripted one with that order of events
gets the same complaint from the old judge, and none from the new one; the same script with a suspension that does lose a write is still caught.

A call now vouches for the instance that had answered before the call began, and no fault excuses a loss. The one exception is a failover that may have been
over before the call arrived, which no client can tell from an earlier one. The judge rules that out if the instance answered again, if the head
still named it 250 ms into the call, or if nothing had happened to its worker yet.

## Counts

On one machine a fault is one node hit; an episode has one to eleven. On separate machines it is one machine hit.

| Build | Where | Faults | Failovers | Handovers | Violations | Pause p99 |
|---|---|---|---|---|---|---|
| 18e65e0, and 7747c1b for one run | 5 local clusters, load average 200 to 620 | 1,012 | | | Pauses, and the two wrong guesses above. No false failover. A sixth run found the store's hole. | 191 to 325 ms |
| 7e60c49, with the older `cli/roles.go` that it needed to build | 6 local clusters, seeds 21 to 26, load falling to 41 | 1,030 in 335 episodes | 430 | 578 | None | 24 to 29 ms |
| ac59692 | 3 local clusters with chosen stories: moves, disks, outages | 330 | 45 | 258 | None | 24 to 27 ms |
| ac59692 | 1 local cluster with 40 actors | 170 | 652 | 141 | Pauses | 137 ms |
| acecdad | 3 local clusters, seeds 41 to 43 | 454 | 209 | 218 | None | 23 to 27 ms |
| febc3b5 | 7 VMs of 2 cores, 27 minutes | 228, of which 77 power losses and 22 clock jumps | 154 | 312 | None | 24 ms |
| f8641a0 | 6 local clusters, seeds 51 to 56, load about 95 | 1,027 | 460 | 561 | None | 23 to 35 ms |
| f8641a0 | 3 local clusters, store faults, with the added readers | 105 | | | None | |
| f8641a0 | The same VMs, 11 minutes | 79, of which 24 power losses | 64 | 127 | None | 24 ms |
| 7807261 | 5 local clusters, seeds 71 to 75 | 205 | 76 | 130 | One of promise 8: the repeated move above | 11 to 25 ms |
| Builds after 54650f4 | 9 local clusters, seeds 101 to 109, while the new actors were added | 1,114 | 720 | 1,391 | The store that could not start, the fork's deadline, and the wrong guess with seed 109 | 22 to 66 ms |
| 9e80759 | 7 local clusters beside other test suites, load 300 to 520, stopped early | 248 | 126 | 504 | Eight wakes outlasted the client's 10 s. One actor answered too late while a controller was parted. | 58 to 84 ms |
| 9e80759 | 8 local clusters on 8-core VMs, seeds 211 to 218, stopped early for the fix | 406 | | | The abandoned generation; pauses in one run | 189 ms in that run |
| 9e80759 | 7 VMs of 2 cores, 23 minutes | 231, of which 34 power losses and 46 clock jumps | 113 | 650 | The abandoned generation, three times | 59 ms |
| 1c220c8 | 12 local clusters on 8-core VMs, seeds 221 to 228, 241 and 247 to 249 | 1,177 | 857 | 3,045 | The changed answer; five ended by the count of block servers | 24 to 72 ms |
| 1c220c8 | 6 local clusters, seeds 231 to 236 | 630 | 456 | 1,141 | The rollback committed twice; two ended by that count, and none of the four with the corrected one | 13 to 26 ms |
| fee2dca | 1 local cluster, seed 237 | 55 | 35 | 59 | None | 23 ms |
| fee2dca | 7 VMs of 2 cores, 5 minutes | 49, of which 9 power losses | 21 | 128 | None | 48 ms |

- The long pauses with 40 actors came when all were asked for a checkpoint at once: a median of 104 ms, against 6 ms for the others.
  On acecdad, which limits concurrent cuts, 80 actors on one worker had a p99 of 99 ms. On f8641a0 three short runs of them gave 76, 110 and 244 ms,
  so promise 4 is not shown for a full worker on a loaded host. Workers' own figures, which are not judged, had a p99 of 36 to 126 ms with 8 actors.
- On the VMs, faults came a few seconds apart. The judge then sees long storms, in which it excuses more, so the local runs are the real test of promise 8.
  A worker's death there was a kill of its cgroup; only stores and controllers lost power.
- A worker with 80 actors was cut off three times. All 80 answered from elsewhere after at most 7.7 s; 6.9 s with the worker hung; and 7.5 s while it still
  reached the outside service, which heard no old instance late. On f8641a0: 7.6, 7.0 and 7.2 s.
- All 14 planted bugs are caught on f8641a0, each under its own promise; two of them only after the last two changes above.
- On 1c220c8, with the whole cluster on 8 cores, the 80 actors answered from elsewhere after at most 15.3, 14.3 and 14.7 s. Their pauses had a p99 of 129, 98 and 166 ms.
  All 29 planted bugs are caught on it.

### After 5cecbc3

| Build | Where | Faults | Violations |
|---|---|---|---|
| fb025de | Seeds 401 and 402 | 123 | The newer instance that a stale rebuild ended |
| 4905f00 | Seeds 403 and 404 | 123 | The neighbour's full disk |
| 2a4e5ec, 4437a91, a696ce8, 8cd69e1, 2fcfe9c, 95a6efc | Seeds 405 to 410 | 11, 105, 130, 130, 155 and 160 | Cut connections that ended in good order, in each; the fork without a URL |
| ce9a8e0 | Two clusters of eight VMs | 171 | The call held up in transit; cut connections again; failovers and a stuck worker that the script's own restarts caused |
| 04a06ed | Seeds 411 and 412 | 22 and 120 | The call held up in transit, with the story written for it |
| e57de69 | Seed 413 | 20 | The sealed lease of a worker without the store; `node recover` |
| c49e306, d07d5d8, e1cbc23 | Seeds 414 to 416 | 131, 45 and 100 | None |
| 2536b8d | Seeds 501 to 508 side by side, load average about 350 | 1,043 | False reports of a loss (501, 508) and of damage (503, 505); stalled connections (503, 506, 508); the judge's own error (502) |
| 08b4cdb | Three clusters of eight VMs | 276 | Promise 1, for two actors in one event |
| b4fcd94 | Seeds 601 and 602 | 75 and 71 | None |

- That last event: a worker was paused, two checkpoints were waiting, and the leader was killed as it failed the actors over. Its successor's clock had been put 3 s ahead.
  A new leader dated a loss by the wall clock, so it probably took this one for older than the calls. b4fcd94 uses the successor's uptime, and has `fsck` tell an outage
  from damage. No clock has been made to jump since.
- The false reports of a loss came when all stores died between a swap and the end of the rebuild. The start failed, and the next takeover recorded a loss, though the instance had never run.
  The rule was left as it is.
- With seed 502 a move began 11 s after the last fault, while the failover was still under way, and rightly reported it. The rule for promise 9 looked back only one lease.
  It now leaves reported losses to the rule that requires a fault behind each, and a scripted history has the case.
- A connection's stall counts only if the limits that depend on speed are on, as for a sleeper's requests. That changes no verdict above.
- The 80 actors of a worker that was cut off for 30 s answered from elsewhere after at most 3.2, 3.3, 3.5 and 3.7 s; the third had its worker hung.
- Each of the 46 planted bugs was caught on some build between 4437a91 and e1cbc23. They were not all run on one build.

### With the stricter judge

On separate machines a script on each played its part of a seeded timetable: kills, pauses, hangs, wipes and cuts by packet filter, 7 s apart, alone or together.
Power losses fell at unrelated times. Clocks were put off by 1 to 300 s, either way, for about 40% of the time on each machine, and the checker drained a worker every 25 s.
A worker's death was a kill of its cgroup behind a cut link; only stores and controllers lost power.

| Build | Where | Faults | Violations |
|---|---|---|---|
| b414326 | Seeds 731, 732, 741 and 742, two clusters on each 8-core VM, with the older judge | 807 | The judge's error: a worker that was cut off from its egress node for 8 s lost a connection |
| dc6940f | 8 VMs | 92, and 61 jumps | A move reported a loss of 11 s before the call, dated by a wrong clock. f19a05f compares no clocks |
| 7eba8a3, db23ef1, 5f883f6 | Seeds 733 to 738 and 743, two on each VM | 708 | A forced drain that never ended, three times; the lost id above; pauses of 115 ms at p99 with seed 738 |
| 31e14f6 | 8 VMs | 99, and 85 jumps | None |
| 347762a, ec69413 | Seeds 739, 745 and 760, one on each machine | 475 | None |
| 347762a | 8 VMs | 100, and 89 jumps | The script's error: a move failed 70 ms before the recorded start of the fault that broke it |
| a5f4bd0 | Seed 751 | 176 | The judge's error: it wanted a last loss of an `inspect` that could reach neither worker nor store |
| a5f4bd0 | 8 VMs | 120, and 83 jumps | An age of 0; pauses of 113 ms at p99 on workers with 2 cores |
| 0cb68e7 | Seeds 763 and 1012; 8 VMs | 201; 50, and 44 jumps | The age of 0 twice more, before its fix |
| 5e6e0fa | Seeds 911 to 915, one on each VM; 931 to 933 with chosen stories | 1,054; 54 | None, in 1,351 failovers and 2,226 handovers of the first five |
| 5e6e0fa | 8 VMs | 209, and 148 jumps | None, in 427 failovers and 987 handovers |
| 5e6e0fa | 80 actors on one worker, seeds 923 to 925 | 5 | Pauses of 109 and 108 ms at p99 in two of the three. They were not run again |

| Bug | How it showed | Fix |
|---|---|---|
| `drain --force` could not end an instance whose move was waiting for the store | Actors stayed unsaved on a worker without the store until the recorder gave up | A round of a move ends with its context |
| A restored cut's age was taken from another machine's wall clock | An age of 0 on a worker whose clock was behind, beside answered writes that a failover then lost. The removed exception had hidden it | It goes by the monotonic clock from the thaw |

- The two runs with long pauses were on saturated hosts: two clusters on 8 cores at a load of 60 to 90, and 20 actors with their moves and failovers on workers with 2 cores.
  In the first the workers' own p99 was 20 to 60 ms by actor, so most of it was the wait for a processor afterwards. In the second it was 132 ms. Those workers had no real-time class, which takes 4 processors,
  and had given 68 to 82 ms in three earlier runs. Nothing was changed in the system for these. Later runs had one cluster on each VM, and workers with 4 cores.
- That machine's clock was about 130 ms from the checker's: its last answer before each of six kills and pauses came 116 to 200 ms early. The script now measures each machine's offset.
- One cluster of VMs never formed its store. Probably its new nodes met one of the previous run that had not yet been stopped, and so waited to catch up from it; that is not proven. The script now stops all first.
- `forgetful-voters` was caught only by a race. The controller that was not restarted remembered its seal, and closed the lease at the first heartbeat. The story now keeps it from the worker.

| Changed test | Finding |
|---|---|
| f69a976, which waits for a command before it counts init's descriptors | Sound. The comparison is the same. |
| ee50a9b and d22809a, in the pressure step of the real programs | Sound. One moves the harness's report to another descriptor. The other lengthens a program's own timeout, which the harness's stop ran out with no restore. |
| a040fb1 and e00e1b2, in the store's tests of overload | Sound. The writers doubled with the turns, and about as many of their keys are read back. |
| 31e446e, in `TestLargeCutsWaitForTheLinkBeforeTheyBegin` | Looser. It allows 4 large cuts at once where it allowed 3, and fails with 3. It asks for 65% of the link where it asked for 50%. No promise names that count, and its planted bug is still caught. |
| 5e6e0fa, the count of packs | Stricter. The bound of 80 now holds for every tenth generation of the second half, not only the last. |

## A review of the last three narrowings

A model that had not written them read each. All three old rules were wrong, and no fault of the system was found behind them. But each new rule excuses more than its case, and the results of 5e6e0fa were judged with the wide rules. All three now have the smaller condition.

| Rule | Too wide for | The smaller condition |
|---|---|---|
| A worker that is cut off from its egress node | Cuts of 1 to 2 s, and ones that ended before the connection began | A cut of 2 s or more that overlaps the connection |
| A move whose request id was lost | A call that began after the wipe, and a restart on the source | The call began before the last wipe, and the actor changed its node or skipped an epoch |
| No last loss in an `inspect` that reaches neither worker nor store | Any empty answer, after which the loss is never checked | Only beside a fault of the store, and then judge the next view |
