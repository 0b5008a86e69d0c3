# One clock for a dead owner's cut

## Problem

Seven timers decided when a follower's cut was given up: 10 to 30 s by how much newer the cut was, 10 s more for each advance of its upload, 45 s from the last offer, and on the leader 15 s for a stalled holder, 35 s for a Salvage, 35 s before a rival and 30 s for a drain.
None counted from the death, and they applied in different states. [One connection](bugs/one-connection-cost-a-takeover-its-cut.md) or an owner that had been late with its offers cost the cut after about 10 s, with most of the promised minute unused.

## The rule

Once the owner is silent, the cut is the actor's state. It is given up if it is damaged, refused or gone with its follower, or 45 s after the death. `lease.CutClock` counts that time, on the leader and on the worker. Each Start and Salvage carries what is left.

| Question | Chosen | Not chosen |
|---|---|---|
| What is an outage? | A read of the head that fails. The time between two reads counts only if both were answered. | A read of over a second, as before: a slow store then stopped the clock. The progress of uploads: while no head can be read, the last generation cannot run either. |
| How does the leader know, while a worker has the order? | It reads the head once a second, with at most 256 such reads under way, and none while other reads wait. | The worker's `store_away`, which lags by up to 10 s. The worker's clock alone, which never ends if only that worker lacks the store. |
| Where is the last generation prepared? | On another worker, as a rival, from half of the time on. | On the follower, whose link may be what is slow, which runs nothing in a Salvage, and which may be stalled. From the usual 10 s on, when its reads would slow uploads that are about to end. |
| A takeover that begins late, as under the limit on failovers | It gets 10 s. | No time: the minute is lost by then in any case, and the cut may need 100 ms. |

All options but the chosen ones were only reasoned about.

**A wrong guess.** At first the rival won at 45 s on the leader's clock. In the simulator an upload that had ended at 40 s then lost its cut to one lost swap. The worker now decides at 45 s, and the rival wins at 50 s, which leaves a ready copy 10 s.

## Costs and limits

- An actor can be silent for 45 s to save a few seconds of work. A holder that stalls is waited for as long, in place of 15 s.
- An upload that needs over 45 s still loses its cut, since promise 5 comes first. The former known test asked for one of 50 s to be kept.
- There is no rival with only one other worker, while memory is scarce, or in a storm. The follower then rebuilds the last generation from 45 s on.
- A new leader counts from its own start, since it knows nothing of earlier outages. The worker's clock goes on.
- A leader of version 7 sends no time, and the worker then takes 40 s. That leader still abandons a Salvage after 35 s, which does not end it. A worker of version 7 ignores the field and keeps its own timers.
