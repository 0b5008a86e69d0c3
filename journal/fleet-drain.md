# Draining a fleet, and storms on a slow store

Figures are measured unless they say otherwise, each in one run, with `fleet/` as the driver. The machines were small VMs on shared
hosts, whose traffic went through tunnels that used their cores; processors differed by up to a factor of two. Each worker ran 75 C agents
(60% idle, 36% typical, 4% hot, all resting 100 ms between turns), saved every 5 s.

| Cluster | Workers | Store | Each agent |
|---|---|---|---|
| Small | 6 of 2 cores, 3 of 8 | 3 nodes of 8 cores | 32 MiB of memory, 4 of files |
| Large | 140 of 2 cores | 24 nodes of 4 cores | 24 MiB of memory, 2 of files |

Each had one controller, which shared 8 cores with the gateway and the driver.

## Telling a shutdown from a restart

Both send SIGTERM. These options were only reasoned about.

| Option | Verdict |
|---|---|
| SIGTERM drains, and another signal restarts | Every `kill` and every supervisor's restart would move 75 actors. |
| A second unit that runs `stet node drain` at shutdown | It puts an admin's key on each worker, and leaves a cordon after a reboot. |
| Ask `systemctl is-system-running` at SIGTERM | Chosen. The worker says in its renewals that it is leaving, so the drain ends with the process. |

The tests replace that one question. No real shutdown under systemd was tried.

## A slow store

The small cluster uploaded about 46 MB/s when calm. Its link to the store was capped at 130 Mbit/s, about a third, and some 450
checkpoints were requested at once.

| Workers | Outcome |
|---|---|
| Retry with a timeout, and no limit | Collapse. One worker had 383 sockets to the store, and those sampled had resent most of their bytes. After 3 minutes 30 requests had failed, the storm was not over, and none of the 8 hot actors looked at had committed once. |
| `blob.Gate` | None of 471 failed, half were committed within 18 s, and every hot actor kept committing. All 471 restored. |

The store never answered with `SlowDown` in what I read: the link was full, not the server. So the gate takes slowness as its signal too.
A limit on bytes a second would need to know the right rate; a limit on calls finds it. Halving alone was too slow in the unit test,
where 20 of 30 large calls were refused, so a timeout cuts to an eighth.

The same cap showed three more faults.

| Fault | Fix |
|---|---|
| Workers that restarted lost nearly all their actors. They reported one only after reading its generation, and the leader waits 10 s. | Report it as soon as its head names the new lease. |
| 566 restores then shared the link and ran out of time together: 2 finished in 90 s. | A worker runs 8 cold starts at a time. 84 finished in 91 s. |
| A named checkpoint lost its turn to an overdue routine one half the time, so the storm's tail outlasted the cap's 127 s. | Requests go first. |

## Pacing a drain

The first drain of the small cluster sent 16 actors at a time to each worker of 8 cores. It took 23 s, but the median blackout was 5 s,
and the median pause of the actors already there rose from 7 to 190 ms. I had expected the store to be the limit; it was the targets'
processors. A drain now sends one actor for each four cores, and waits when its best target is busy rather than fill a worse one.

## Sixty workers at once

The large cluster drained 60 workers onto 60 empty ones, while 1,500 agents worked on 20 more. A draining worker's machine was destroyed
about 20 s in. The second run went back the other way, with two fixes from the first.

| | First | Second |
|---|---|---|
| Store | A node destroyed 2 s after the worker | That node still missing |
| Agents moved | 4,500 | 4,725 |
| Time | 152 s | 111 s |
| Seen to lose a turn, but for the destroyed worker's | 0 | 0 |
| With wrong state afterwards | 0 | 0 |
| Blackout of a typical agent, p50 and p99 | 0.83 and 10.9 s | 0.75 and 2.8 s |
| Of a hot one | 0.84 and 6.3 s | 0.74 and 2.9 s |
| The destroyed worker's agents, longest time from cut to running | 15.9 s | 12.3 s |
| Other typical agents' pause at p99, calm and in the drain | 93 and 124 ms | 60 and 64 ms |
| Their checkpoint age at p99 | 5.0 and 5.1 s | 5.1 and 5.1 s |
| Their slowdown at p99 | 4.1% | 0.8% |
| Requests that got a 502, of one to each agent every 4 s | 2 | 1 |

A blackout is from the last cut to the end of the restore, by two machines' clocks. A lost turn shows only if the agent was asked between
its cut and its end, so that count can miss one. Agents that rest between turns feel little of a slowdown.

The target of 1 s at p99 is missed. A target of two cores was restoring one actor and warming the next beside up to 80 running ones;
I did not profile it. I did not find the cause of the 502s either. A move gives a request 250 ms to finish, which may be too little here.

Three of the first run's targets had Linux 6.18 and the rest 7.3, whose vDSO has two more functions. No actor could be restored on those three,
so they stayed empty and looked best: 483 starts failed there and were repeated, cold, elsewhere. Now those functions keep their old code, and
a worker that fails a start is the last choice for a move. Both fixes have unit tests only: in the second run the three were sources.
Placement has since learned of [vDSOs](../docs/fidelity.md#another-host).

Between the runs all workers were restarted with a newer build, and so was the controller, within two minutes. No actor changed its epoch.

## Sixty workers against a cap

The runs above had no cap during the drain. A later one, at b4b36ed, had: 4,500 actors left 60 workers of 2 cores in 290 s under a cap of 188 MB/s, with no rollback, and typical blackouts of 0.86 s at the median and 2.3 s at p99. In a rehearsal without a cap a target of two cores took two
actors a second, so 50 would fetch about 550 MB/s, and the cap was a third of that. The agents had 4 MiB to rewrite where they had 8, to save machine time.

The drain moved 13 to 23 actors a second, unevenly: 7 workers were empty when over half of the actors had yet to move. One of those was the worker that we destroyed, so
that run says nothing of a death with actors aboard. The machines were given back when about 900 of the 4,500 acknowledged checkpoints had been restored.

A rehearsal with three targets and a cap in proportion had blackouts of 0.43 s at the median and 3.6 s at worst. A move's fetches fill the link, and the round trips of
another's last cut wait behind them. The others' pauses grew although no actor came to their workers; we do not know whether from the link or from neighbours on the same hosts.

One worker's cut stayed in its stop for 60.2 s. Meanwhile that worker made no other cut, and two restores waited: a cut holds off forks, and a fork that waits holds off
cuts. We did not find why the stop took so long.

## 4,662 checkpoints at once

The large cluster uploaded about 320 MB/s when calm, and was capped at 850 Mbit/s. All 4,662 requests were committed, half of them within about 20 s and
the last after 103 s. None was refused. Meanwhile the other agents' checkpoint age was 32 s at p50 and 69 s at p99; an idle agent waits in the same queue as a typical one.
With the cap lifted, each of the 4,662 was rolled back to its acknowledged generation, ran, and found its memory and files right.

One worker with 78 agents was sent SIGTERM, with a stand-in for `systemctl` that said `stopping`. It handed over all 78 and exited in 16 s.

## The store's growth

Twenty machines of two cores stored packs of 64 KiB, each followed by a swap of 4 KiB, for 15 s. None failed.

| Store nodes of 4 cores | Clients | Commits a second | Of linear |
|---|---|---|---|
| 3 | 200 | 1,350 | |
| 12 | 560 | 3,940 | 73% |
| 23 | 1,000 | 6,990 | 67% |

That missed the target of 80%, which [a later change](store-scaling.md) meets. Clients grew less than nodes did, and I did not check which side was the limit.

## 2,000 emulated workers

`fleet emulate` runs the real worker around actors that have no process. 2,000 such workers, started at once on 20 machines, all had a lease
from one controller of 8 cores within 3 s, and then locked it up. A minute later it held 19,500 connections, was at its limit of 20,000
descriptors and used 2.6 to 5 cores; 155 workers were listed as unreachable.

[Control at scale](control-at-scale.md) has the causes and the cure.
