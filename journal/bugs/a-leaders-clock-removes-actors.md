# A leader whose clock was ahead removed actors for good

**How it showed.** On a local cluster whose nodes each had a wall clock of their own, a controller that was a day ahead became the leader. It removed an actor with 12 hours to live, with all its generations.

**Cause.** A lifetime is stored as an instant. Within a term it was timed by the monotonic clock, but each new leader read it against its own wall clock.
The mirror image was there too, by reading: a leader that is behind stamps an instant that has passed already, and the next, correct leader removes the actor.

**Fix.** Workers already sent their clocks with each renewal, and controllers now do with each announcement. The leader carries each reading forward on its monotonic clock.

- An actor is removed only when most of the *other* nodes have reached its instant. If there is only one other, the leader's clock must agree. With none, nothing is removed.
- A lifetime is stamped by the upper median, so a split errs late at both ends.
- Nothing is removed in a term's first 3 s: the first node to be heard may share the leader's machine.
- Differences of up to 2 s count as none, since a reading takes time to arrive. The leader logs a larger one.

**Options, all on paper.**

| Option | Why not |
|---|---|
| A median that includes the leader | A controller and a worker on one machine outvote the only other worker. |
| Hold all removals while most disagree | A wrong leader would keep every expired actor, and its quota, for its whole term. |
| Count a lifetime down in the index | It needs a write for each actor now and then, and stands still while no leader is up. |
| The store's `Date` header | It is one node's clock again. |

**Cost.** A leader that is *behind* looks at the lifetimes that it inherits that much later. A cluster of one controller with no worker up removes nothing until one is back.

## Every other use of a wall clock

I searched `internal/` for `time.Now`, `Since`, `Until` and stored instants outside the engine, and read those that lead to a deletion.

| Decision | Finding |
|---|---|
| An unused image goes after an hour, an unfinished import after several | **Had the same fault,** with an importing worker that is behind too. The collector now times how long *it* has seen an entry unchanged, and reads no wall clock. A change of leader begins that hour anew. |
| A pin without a fork is called off | Safe: a tombstone comes first, so a slow fork fails cleanly. |
| The store aborts old multipart uploads | Nothing acknowledged is in them, and Stet makes none. |
| A recall lapses | It only keeps an actor running, and is repeated with a longer life. |
| Request ids, revoked tokens' entries | The first go only when the ledger is full; the clock picks which. The second only drops the record of a token whose hash is gone. |
| Revocations are dated by the leader | Unchanged, and in the manual. |
| Unnamed generations go a minute after the next cut | **Had the same fault** on a worker whose clock is ahead. See below. |

If all machines' clocks are wrong together, nothing can tell.

**Tests.** `TestALeaderWhoseClockIsAheadRemovesNoActor` has a cluster, `TestNoSingleClockShortensALifetime` has the votes, and `TestImagesAreCollectedOnlyWhenNothingNeedsThem` an entry that is dated a year back. The cluster with its own clocks needs a patched `time` package, and was run by hand: the actor ran on.

## The minute of history

Found by the author, and fixed by a model that had not written the above. On a cluster with its own clocks, a move to a worker that was a day ahead left generations 13 and 14 of 14. A step of the clock between two saves did the same.

| Option | Verdict |
|---|---|
| Stamp generations with the head's `Ran` | On paper. A sleeper would keep a minute of *running* time, or else a resume would still go by one clock |
| Date cuts by the agreed time | On paper. The leader's ages already correct `cut_at` for the worker's clock, and would do so twice |
| **Store beside `cut_at` by how much that clock lagged** | Chosen. The field is absent while clocks agree, and 235eed42 drops it and behaves as it did |

The agreed time had three gaps of its own, which would now have destroyed history:

- A step showed in it until the next renewal. It is now carried on the monotonic clock.
- In a term's first moments it was the leader's own. The leader now tells none for 3 s.
- So it was with only one other node. If those two differ, it tells none, and the worker goes on from what it last heard.

Rollbacks' holds and the age of a pin use it too. The same run then kept generation 1 through a worker ahead, one behind, a step, and a leader that was behind and then ahead, and had dropped it 65 s later.
The test is `TestOneWrongClockEndsNoHistoryEarly`. Steps need the patched `time` package, and were only run by hand.

## A worker that was never told the time

After a restart with no controller up, a worker has only its own clock. Its writer now retires a generation only once it has itself seen a later one stand for a minute, on the monotonic clock, and lets no rollback's hold lapse.
So older generations last up to a minute longer. Two other ways failed on paper. Dating each cut from the one before misdates all by the worker's downtime, also when its clock is right. Retiring nothing fills the store during a long outage of the controllers.

The dates of those cuts stay as its clock gave them, so the writer goes on in this way for a minute after it is told. A successor within that minute believes them.
The tests are `TestAWorkerThatWasNeverToldTheTimeEndsHistoryEarly` and `...StillRetiresHistory`.
