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

A head keeps its last four losses. A call notes the actor's epoch when it arrives, in its request's mark, and fails if a loss has that epoch or a later one.
A routine checkpoint reads no head: the worker's answer has its epoch, and an unchanged epoch proves that nothing was lost.

A drain stores one mark for each worker with the actors that it saw there, since the next leader cannot tell who has left. One mark for the
whole call would pass etcd's limit on a request at about 500 workers, and a failed write ends the leader's term.

## What epochs cannot tell

A call that finds no leader is first served after the election, by when the failover may be over. It then looks like a call made afterwards. So a client says for how long it has
been trying, and for that stretch alone the loss's own time counts. That is the one place where clocks of two machines meet, and no commit depends on it.

That was not enough. On real machines a request sat in TCP for 3 s, on its way to a controller that was cut off, arrived after the failover with a wait of zero, and succeeded.
Only the caller knows when a call began, so after a slow one the clients now ask for the ages of the actor's losses, and compare them with their own clock's elapsed time.

A loss was first dated by its taker's wall clock. With a clock that had jumped and a leader that died during the call, a checkpoint succeeded again.
The leader now dates it by its own clock if it ran the failover, or by the successor's uptime. The wall clock is left for a successor that has itself moved, stopped or changed its worker's process within the call.

The answer errs towards failing. Nobody knows what a dead worker did after its last cut, so an actor that was idle is named too, with "up to".

## Wrong guesses

- A repeated `move` first blamed any later loss, even a user's rollback minutes afterwards. The test of late repetitions caught it. A repetition now looks only at the epochs that its move spanned.
- A labelled checkpoint checked for a loss after its commit. By then the label had left the last good generation for the rolled-back one. It now checks first.

## A rollback's target

Stopping an actor for a rollback commits once more, and that commit retired every generation older than a minute, the target included. The leader now writes the
target and the newest generation into the head before the stop. A fork's pin would have kept the objects but not the entry in the history, so rolling forward again would not have worked.
