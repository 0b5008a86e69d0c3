# When an actor is cut

## Problem

An actor without an interval was cut every 0.7 s, unless it *only ticked*: no byte in or out, no file, no output, no command, under 2% of a processor and few page faults. That was looked at every 0.7 s, and cut every 5 s.
Both were wrong. A ticking actor lost up to 7.3 s at a death, against a target of 5. One that read a reply or answered pings cost 58 to 118 thousandths of a core, against 15.

## The rule

A small cut costs about 30 ms of all roles' processors, whatever it holds. So it is taken once the actor is expected to have done enough to be worth that, at the pace between its last two cuts:

| A cut's worth | Why |
|---|---|
| 100 ms of processor time | A computation can be long and change few bytes. |
| 1 MB of stored changes | The typical agents store 1.3 to 2 MB a second, and some use little processor time. |
| A request through a gateway | Somebody has seen its effect. |

The period stays between 0.7 s, which keeps a typical actor's loss near 3 s, and 2.5 s, which with a lease of 1.5 s leaves a second for the restore.
What must be cut sooner, as a request to a model, asks for that through `Urge`. The looks, the `Ticking` outcome and `Tree.Silent` are gone.

## Figures

`stet bench --cost 16s --paces idle --actors 6 --memory 128MiB --files 16MiB --workloads c,node,python --workers 2`, with the commit before and the commit itself in turn, on three cores of a machine at a load of 80.

| Thousandths of a core for an agent, all roles | Before | After | Cuts a second for each |
|---|---|---|---|
| Idle, which writes a little | 44, 44 | 14, 24 | 1.6 to 0.41 |
| Ticking | 14, 34 | **47, 40** | 0.2 or 0.3 to 0.5 |
| Ticking, with 12 agents and 12 s of rest | 11 | 13 | 0.22 to 0.41 |

The second row began 5 s after the agents' start and had more cuts than the rule gives, so we take it for their start-up and the noise of subtracting an empty cluster. We did not trace it.
In the third, twice the cuts cost a fifth more, as the looks went. No agent that reads a reply was measured.

## Options

All but the first were only reasoned about.

| Option | Verdict |
|---|---|
| Go by the last pace, and never look in between | Chosen. The first work after a wait is cut within 2.5 s, and no longer within 0.7. That also adds up to 1.8 s to the age at the start of a burst. |
| Keep the look, and drop its conditions on packets and files | It notices new work sooner, for a wake-up and two reads of the cgroup every 0.7 s. The worst age is the same. |
| Processor time alone | A waiting Node agent uses 5% of a core, and a typical C agent little more. |
| The sum of time and bytes | That Node agent would be cut every 1.1 s. |
| 2 s or 3 s at the latest | At 35 ms a cut, the first costs 18 thousandths, and the second leaves half a second for the restore. |

## Hot actors

Their period was 3 s at any size. It is now ten times the last capture, within 1.5 to 3 s, since an actor is slowed mostly while it is copied. Slowdown beside a twin, one run each, with standard errors:

| Agent, flat out | 3 s | The rule | Processors for saving it |
|---|---|---|---|
| Node, 384 MiB, on a busy machine | 1.8% (0.5) | 2.0% (0.5) | 0.99 to 1.20 |
| C, 1 GiB, on 16 quiet cores | 3.1% (0.6) | 4.2% (0.8) | 5.8 to 5.5 |
| Node, 1 GiB, the same | 9.3% (1.6) | 10.6% (3.5) | 3.9 to 3.9 |

The benchmark counts no provisional cuts, so the periods themselves were not seen. By the processor time, the agents of 1 GiB stayed at 3 s. Node has no slowdown left to spend there, so **a full-size hot actor's age has not improved.**
Between machines its cut of 550 MB reaches the follower about 2 s after its instant, at 320 to 420 MB/s, so its age is 2 to 5 s. Deliveries at 100 to 200 MB/s went to a follower whose host withheld half its cores.

The least period is 1.5 s because a follower takes only a cut of over 8 MiB for a hot actor's.

## What it broke

With other timings, one seed of `test/sim` reported an instance that ended without a loss. The model was wrong: its writer knew that a swap had landed, booked the head of an answer from before that, and then took itself for fenced.
