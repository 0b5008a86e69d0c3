# A worker's wrong wall clock made an actor's monotonic clock jump

**Problem.** After a failover from a worker that was 20 minutes behind, the actor's monotonic clock jumped by 1,202 s. The time away is the target's wall clock less the source's, and no monotonic clock spans two machines.

**Fix.** The leader already works out the present from most nodes' clocks. Each answer to a renewal now carries that, and a worker keeps what its own clock lacks (`wallclock`). Cuts are dated by the corrected clock, and restores read it.
Differences of up to 2 s count as none, so a healthy cluster is exactly as before. An answer that took over a second is not believed. No stored field is new, so a target of the release before gains too.

| Option | Verdict |
|---|---|
| The leader sends the dead worker's offset with each start | It is wrong for a cut from before that clock was stepped, or from another worker, and a new leader lacks it. |
| The leader's own clock | One wrong leader would then move every actor's clocks. |
| Bound the time away by the lease | An idle actor's cut is rightly hours old. |

**After a worker's restart.** Its actors run on and are cut, also if no leader is there. So it keeps the present in a file, beside a reading of the boot clock (`TestTheNextProcessOfABootKnowsTheTime`). After a reboot it has no actor until a leader gives it one.

**Left.** A leader tells no time in the first seconds of its term, so a worker that has just been booted goes by its own clock for those. If half of the clocks are wrong, nothing tells which half. The actor's wall clock is its host's, and still steps at a move.

**Tests.** `TestThePresentIsThatOfMostClocks`, `TestOnlyAPromptAnswerThatDiffersCorrectsTheClock` and `TestAWorkersWrongClockIsNoTimeAway`.
On a local cluster built with a clock for each node, one worker was put 20 minutes behind. A failover from it moved the actor's monotonic clock by 1.7 s, and one back to it by 3.1 s.
