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
| Unnamed generations go a minute after the next cut | **Unchanged.** A move to a worker whose clock is ahead ends that minute early. The newest generation and all labels stay. In a head, such a step looks just like a suspension, after which that history is meant to go. A fix would stamp each generation with the head's `Ran`, and clear those at a suspension; it was not built. |

If all machines' clocks are wrong together, nothing can tell.

**Tests.** `TestALeaderWhoseClockIsAheadRemovesNoActor` has a cluster, `TestNoSingleClockShortensALifetime` has the votes, and `TestImagesAreCollectedOnlyWhenNothingNeedsThem` an entry that is dated a year back. The cluster with its own clocks needs a patched `time` package, and was run by hand: the actor ran on.
