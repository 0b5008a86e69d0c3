# How a call knows that work was lost

## The problem

`move`, `suspend` and `node drain` waited for a state: the actor runs elsewhere, rests, or has left. A failover reaches the same states, so each call
exited 0 when the source died in the middle, with a file's last write gone. A `checkpoint` that waited through a failover saved the restored state and reported success.

## Options

| Option | Result |
|---|---|
| The leader remembers the failovers that it orders | Reasoned only. It misses an instance that dies on a live worker, and a new leader knows nothing: the worker and the leader may die together. |
| Read the head's `abandoned` mark at the end | Reasoned only. The next commit clears it, and with a cut each second that is before the call looks. |
| Record clean handovers, and suspect all else | Reasoned only. A worker of the last release drops fields that it does not know, so every drain of a rolling upgrade would fail. |
| The takeover's own swap records the loss | Kept. It is atomic with the loss, any leader can read it, and it costs no write. |

A head keeps its last five losses. A call notes the actor's epoch when it arrives, in its request's mark, and fails if a loss has that epoch or a later one.
A routine checkpoint reads no head: the worker's answer has its epoch, and an unchanged epoch proves that nothing was lost.

A drain stores one mark for each worker with the actors that it saw there, since the next leader cannot tell who has left. One mark for the
whole call would pass etcd's limit on a request at about 500 workers, and a failed write ends the leader's term.

## What epochs cannot tell

A request that is held up until the failover is over looks like one that was sent afterwards. On real machines one sat in TCP for 3 s, on its way to a controller that was cut off, and succeeded.
The first must fail and the second succeed, and the two runs differ only in how long the caller has waited. So no design does without elapsed time. It can do without comparing two machines' clocks.

| Option | Result |
|---|---|
| Pin the epoch on arrival | Built first. It is the false success above. |
| Clients ask for the ages of losses after a slow call | Built, then removed. `curl` did not ask, a label or a fork had already taken effect, and the age fell back on a wall clock: with one that had jumped and a leader that died, a checkpoint succeeded. |
| Report each loss once, as `fsync` does an error | Reasoned only. Of two callers one is not told, and the first `stet checkpoint` after every failover would fail. |
| A clock of the cluster, spread by heartbeats | Reasoned only. After a total restart two such clocks must be merged, and a jump forward makes losses look old. |
| **Count from when the connection was made** | Kept. |

A request was sent after its connection was made, which the controller's kernel has timed, also while the controller was paused. So the server has a bound for every caller, and one who does nothing gets at worst a needless `aborted`, once.
`Stet-Waited` is measured after connecting, and moves the span back over earlier attempts. If a loss lies within the span, such a caller is told to repeat on a new connection, where the span is one handshake. That is its ordinary retry.
A follower converts the span to the leader's clock with one round trip, since its own request can be held up too.

The leader knows which epoch each actor had at any moment of its term, so the span becomes an epoch, which the call's mark pins. For a call older than the term it needs a loss's least age. The head adds up the time that instances have run,
and the present instance knows its uptime. Time at rest is not counted, so a call that spans an election may be told of a loss that came shortly before a suspension. A drain that old reads every head, as nobody else knows who was on its workers.

What is left is a caller that cannot connect at all until the failover is over and does not say so. To the cluster that is a later call.

One comparison of wall clocks is left nearby. A labelled checkpoint that is repeated after its leader died takes a newer generation with that label for its own, if the cut is dated after its mark.
With a worker's clock ahead, that could be the cut of another call with the same label which was under way. The head would have to name the request. This is from reading, and was never seen.

The answer errs towards failing. Nobody knows what a dead worker did after its last cut, so an actor that was idle is named too, with "up to".

An epoch that never ran loses nothing. Its worker knows that, and tells the leader, which may give the head to another while that worker lacks the store.
Recording it in the head would have cost a swap before every thaw.

## Wrong guesses

- A repeated `move` first blamed any later loss, even a user's rollback minutes afterwards. The test of late repetitions caught it. A repetition now looks only at the epochs that its move spanned.
- A labelled checkpoint checked for a loss after its commit. By then the label had left the last good generation for the rolled-back one. It now checks first.

## A rollback's target

Stopping an actor for a rollback commits once more, and that commit retired every generation older than a minute, the target included. The leader now writes the
target and the newest generation into the head before the stop. A fork's pin would have kept the objects but not the entry in the history, so rolling forward again would not have worked.
