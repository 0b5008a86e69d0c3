# Keeping checkpoints young on a congested store

## The problem

With the store's link capped at a third of the calm traffic, [the gate](fleet-drain.md#a-slow-store) got every checkpoint through, but an
idle actor waited as long as a hot one. Idle and typical actors made a fifth of the bytes, so there was room to keep them all on time.

## The test

Measured, one run of each. Four workers had 75 C agents of 24 MiB each, and uploaded 12 MB/s when calm, to three store nodes of one core.
The link was capped at 33 Mbit/s, shared equally among busy machines. The 225 agents of three workers were asked for a checkpoint at once, and the
fourth worker's were watched. `fleet storm` was the driver.

| | No gate and no valve | The gate alone, as at ddd961b | Gate, valve and the other cures |
|---|---|---|---|
| Idle and typical requests | Not all answered after 3 minutes | All committed: half in 25 s, the last in 123 | All committed: half in 6 s, the last in 14 |
| Hot requests | None committed in 3 minutes | The last in 58 s | The last in 158 s |
| Refused | 8 by then | 0 | 0 |
| Age of a typical agent's checkpoint, median and p99 | 48 and 150 s, in one sample of all at 3 minutes | 42 and 89 s | 7.6 and 14.6 s |
| Of a hot one | 173 s and rising | 28 and 55 s | 110 and 172 s |
| A worker's sockets to the store | 130 to 200 | 24 | 28 |

The first column is a build whose `Gate.Retry` calls `Retry`, and has the closed sockets' cure. Without that cure, and begun too soon after a restart, it had
830 sockets a worker and refused 184 of 225. Hot actors pay for the others' youth, which is the order of priority that we want.

## What was wrong

| Cause | Cure |
|---|---|
| Two large uploads are enough to fill the link's queue. Sockets resent 10 to 65% of their bytes, small calls timed out, and the gate narrowed *their* lane to two. | The valve paces the bodies of large uploads. Each second in which most small calls were slow takes 30% off its rate, and calm seconds add ever more. |
| An upload that timed out went on being sent from its closed socket. We inferred that from handshakes that were resent eight times. | The socket lingers for 0 s. |
| Compaction fetched and stored up to 4 MiB for a typical agent whose own change was 90 KB. | It waits while the store is congested, for five minutes on average. |

The valve without the other two did worse than the gate: the two agents that we looked at committed nothing for a minute. That run too began
soon after a restart of the workers, when actors still owed a full checkpoint, so it does not tell how much each cure matters.

## Options only reasoned about

| Option | Verdict |
|---|---|
| Lower the worker's `bandwidth` on pushback | It has the right order of priority, but lets a whole pack go at once: 8 s of a full queue at this cap. |
| Let only one large call run | One stream fills the queue as well as two. |
| Pace the fetches of a move too | A receiver cannot slow a sender before its buffer is full, and the signal does not say which direction is congested. |

## Limits

The measured valve paced every pack of 1 MiB or more, down to 128 KiB/s on a worker with no history. That was wrong for larger actors, whose typical packs are that large:
after 75 moves onto the reference worker, typical checkpoints were up to 110 s old. Now only an actor whose last checkpoint was hot is paced, and no slower than that
checkpoint's size in 30 s. For the agents above that is about the same rate, but the storm was not run again.

A hot actor waits after its cut, so its age reaches twice the time of an upload. A move's fetches can fill the link's other direction, which lengthens blackouts.
