# One save path: the owner's side

## Problem

At d18bb8b5 an ordinary actor committed each cut, and a hot one changed over to provisional cuts. Those bore the number of the next generation and fitted only its exact base, so every commit voided the follower's cut.
Early offers, cuts on two bases, respooling and inherited swaps all patched that one rule. [The state machine](save-machine.md) had made this visible without changing it.

A trace of agents that wait and then burst, on 32 quiet cores, showed what the second path cost. The worst burster of each of six runs lost 13 to 85 s:

- A burst is growth, which the budget does not charge. So its cut of 1 to 1.5 GB looked paid for, went whole to the store, and no further cut was taken until it had landed.
- That upload stalled a store on the same disk. Every neighbour then aged by the same 7 to 25 s, since a small actor had no other way out.

On another maker's S3 service there were no followers at all.

## The design

A cut is named by its epoch and a sequence, and gets a generation's number only at its commit. A follower's cut counts if its sequence is beyond that of the head's newest generation, whatever it was built on.

The owner has two lanes. One takes cuts, and the other commits the newest. The only choice is made once, after the capture, when the cut's size is known:

| The cut | Goes |
|---|---|
| A commit is due, paid for and small | It is *lent* to the commit lane, which packs it straight for the store |
| That commit fails, or has no answer in 1.5 s | To the spool after all. If its swap is in doubt, the same pack is spooled, and later cuts build on it |
| Any other | To the spool and the follower. A commit takes the newest cut from there |

Lending is a cache's write-through, and not a second path. Both kinds of commit are one `Upload` step and one function, and no job knows its way in advance.

## Counts

| Ways to | Before | After |
|---|---|---|
| Commit a cut | 6: direct, held for a move, promotion, inherited promotion, adoption, exit | 3: the commit lane, which a move holds before its swap; adoption; an exit, which has files and no cut. All three upload through `Writer.store` |
| Route a job | 3, and an error that sent it from one to another | None |
| Offer a cut | 4: plain, early, on both bases, respooled | 1 |
| Keep cuts on a follower | 3: the newest, an early one, a fallback without new host files | 1 |
| Warm a successor | 7: `Warm`, `follow`, `keep`, mirror, preload, standby, rival | The same 7 |
| Keep packs locally | 6: `Stock`, `Follow`, received, inherited, spool, images | The same 6 |
| Kinds of step; states of the two lanes | 12; 9 and 8 | 9; 6 and 6 |

The last two kinds of way were not reduced. Nor did the code shrink: what went is about as long as what the new rates, ranks and outages need.

| Lines without tests | de328d9d | After |
|---|---|---|
| `node/save` | 1,082 | 970 |
| `node/sched` | 1,094 | 1,353 |
| `node/ship`, the writer's four files with the spool, and the saver's seven | 3,117 | 3,135 |

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does every cut pass through the spool? | Only one whose commit cannot follow at once | Always: the simplest machine, but a small actor would pay a file, a note, two calls to its follower and a copy for each commit. The figures below put that at 2 ms a cut on the follower alone. Settling a cut that lies only in memory: a worker's crash would then have whole volumes saved again |
| What does a commit store? | The live pages, in new packs, as before | The spool's packs as they are. That needs no rebasing, and would spare the follower a second copy of a burst. But 30% of a hot actor's are dead, and a small actor's 43 cuts would be 43 billed requests |
| A swap that hangs | Its upload becomes the spool's newest cut | Packing the cut a second time for the spool: two encodings of one instant, which disagree about patches and compaction when the swap lands |
| What gives the sequence? | The greater of the last one plus 1, and the microseconds since the boot | A counter alone: after a restart with a lost spool, a commit could get a lower number than an older cut on the follower, which would then replace it |
| What bounds the backlog? | The budget, and on a cloud 30 s, 120 s or 3 GiB | A hard bound: an actor with 20 GB of changing state would take the store's whole link |
| Do moves use the stream? | Their rounds are commits from it. The last cut is lent | [See below](#moves) |

Only the chosen ones were built, apart from that of moves.

## What each change gains

| Change | Measured by | Before | After |
|---|---|---|---|
| A small actor is still lent | Ten Python actors that write 80 kB/s, 30 s, both builds side by side on a machine with a load of 100. The owner's processor time for about 490 commits | 8.85 and 9.22 s | 9.05 and 9.27 s |
| The same actors with `--as-s3` | Commits; the owner's and the follower's time | | 11; 9.15 and 2.04 s. On Stet's own store the follower takes 0.9 to 1.0 s |
| A slow store spaces only commits | The scheduler's simulation, with 0.6 s for each request: the age of the newest cut elsewhere | | 0.63 s |
| An outage, a burst or a restart at any step | `test/sim`: the age of what a death would restore, for a small actor | The outage's length, by reading | Under 5 s; 9 s with a restart |
| Commits from the spool have a rank of their own | The scheduler's simulation: nine fills of 200 to 360 MB at 20 MB/s. Their mean time to the store; a new actor's first generation | 117 s; 68 s | 71 s; 8 s |
| A burst is committed when it is over | A Python actor with four bursts of 160 MiB of passing memory and 160 MiB of files. The bytes that its commits stored, one run each, at 91db3e19 and with the change | 1,489 MB | 689 MB |

Timed alternately with d18bb8b5 at half size, three runs each, a hot actor lost 2.1 to 4.7 s against 2.3 to 6.0. Typical and idle ones, and the pauses, were alike.

## A worker's restart

The old worker used to leave a copy of any swap in doubt, and the next one repeated it. Now nothing is repeated. The cut is still in the spool or among the volume's changes, and the next commit stores whatever the head then lacks, as an adoption does.
That commit first swaps the head without changing it, so that the dead process's request cannot land under it. The price is a second upload of the backlog, if that request had landed.

To cut without the store, the next worker needs the index. Each layer is therefore copied to the disk once, and the head after each commit.
Small commits on Stet's own store leave that out, as it would add three files to a commit that writes one. Such an actor is remembered when it spools, comes to rest, or its worker stops in good order.
A crash in the seconds in which the store fails is left as a known issue.

## Moves

A move's rounds are ordinary jobs of the two lanes, so the separate way in which a hot actor's round went through the spool is gone.
To replace the rounds by the follower's stream would delete `life/rounds.go` only for targets that are the follower, and a drain must be able to choose any. It would also put the whole backlog's upload into the blackout, since the swap that hands the actor over must name a stored cut.
[Earlier runs](hot-actors.md#the-two-designs) stored a hot actor's backlog in 1.2 to 1.8 s on a quiet machine, and in 3.1 to 7.1 s on a busy one. Its whole blackout [with rounds](warm-moves.md#slowing-a-hot-actor) is 1.6 to 2.6 s. So the rounds stay. The two were not timed side by side.

## What went wrong

- **The bursting row first got worse.** With six bursters and all roles on one disk of 78 GB, the worst lost 66 s or more at db044f62, against 23 to 52 s at d18bb8b5. A burst now lay in the spool and on the follower as well as three times in the store.
  The disk filled, followers refused cuts, and takeovers' uploads missed their deadlines. We had also kept committing a burst's cuts at once, the first of them unpaid, with memory that was gone seconds later. Ending that halved a burst's stored bytes. Whether it mends that row is not shown here.
- **Ranks by size failed on a narrow window.** Commits from the spool had no rank. On a fleet with an overloaded store, packs shrank to 512 KiB, so they counted as small and held up every other cut. One new actor had no generation after 175 s. With the takeovers' own troubles, typical actors lost 110 to 430 s.
  Our first fix ranked each pack by its commit's remaining bytes, and gave 111 s in place of 117: the differences were smaller than the queue. One fixed rank for each commit gave the 71 s.
- **An instance had to commit before it could spool.** We kept that rule from caution. The checker then found actors without a cut through an outage that began 1 and 3 s after their moves. A second gap showed in 1 of 454 faults: a cut that was lent before the follower was named had no deadline. Each has one now.
- **Spooling large cuts first would have doubled a worker's restart,** whose first cut of each actor has all its memory. Those are lent at any size until the store fails one. We found that by reading.
- **An actor at rest showed an age of zero** for a cut that a restarted follower had dropped. It is now cut again every 3 s until it is committed.
- **A request could wait for over five minutes** for the debt of the request before, while its own backlog grew. The simulator found that old rule once small actors streamed. It waits a minute at most.
- **One planted bug never ended.** It left the machine asking to be woken in the past, and the simulator crept on by microseconds.

## Not done

- A burst crosses the owner's link three times: to the follower, to the store, and to the follower again as the commit's packs.
- A cut whose restore could not be tried is still committed when its host is about to go. The follower is no better place for it, as it commits even a cut that it cannot rebuild.

## Checks

`test/sim` drives `node/save` and `node/sched` as they ship. It has eleven faults at each of seven steps, for a hot actor, a small one, and a small one on a cloud, and random faults under both rates.
It catches twelve planted bugs. It has no model of a restart without the store, of host files or of a full spool.
`TestCutsGoOnWhileASwapIsInDoubt` runs the real writer through 64 mixes of lent and spooled cuts, swaps that land or not, restarts, sweeps and takeovers, and compares every page.

## Attempt to break it

A second reader went through lent cuts, restarts from the spool, collection and the commit of a burst, by reading, with one unit test and no cluster. 6f2e108d mends all three finds.

- **Two commits in doubt fenced a third worker.** A worker that had resumed without the store learned that its predecessor's swap had landed, but left the older copy of the head in the spool. If it then died with a swap of its own unbooked, the next resumed two generations behind, and its healthy instance was ended. A test showed that.
- **Deferring a burst's commit changed two other cases**, found by reading. A large routine cut that the spool refused was no longer lent, and an untried one was no longer committed when its host was about to go.

No order of events was found that loses an acknowledged cut, or lets a follower's older cut pass for a newer one. Whatever waits for a save asks for one, so commits every 30 s delay no reply. Only the anchors' release of retained input waits for them, and an anchor that is short of room asks.

The reader also compared the save path's changed and deleted tests with de328d9d. None was loosened to pass, but three things are less guarded:

- The test of an actor that leaves a worker which does not save it now uses one without a follower. That says nothing of a followed actor whose commits starve.
- No test shows that a cut is withheld from the follower while the store lacks room for its host files. Only the question about that room has one. The fallback that this replaces had a test.
- The simulator no longer demands that a cut's rebuild has ended before its adoption, as the two now run side by side.
At first its store carried no packs, so it had missed the spooling of a carried one. A known test that passed showed that.

## Attempt to break it

A model that had not written it read the path, and showed one fault. After two workers in turn had died with a swap landed and not booked, the third knew a head that was two behind, and ended a sound instance as fenced. A resumed writer now drops that copy of the head.
It also saw that the rule for bursts had left a large cut unsaved if the spool refused it, and uncommitted if it was untried and its host about to go. Both are mended.
