# Saving as a state machine

## Problem

Saving an actor is a protocol between an owner, a follower and the store, but it had no state machine and no simulator. A review of d18bb8b5 counted:

- 184 methods on `actor.Instance`, and about 20 mutexes with no stated order;
- a hot actor's state implied by two types named `lead`, four channels and three atomic flags;
- a cut that doubled back: upload and commit ran inside a callback of `Tree.Cut`, and `cutUntil` took new cuts from inside a commit;
- 904 of that path's 2,654 lines added by one round of fixes, several of which mended other fixes.

The one save path has to be built on this code, so it was restructured first, with no change of behaviour.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| One state, or two lanes? | Two: the cut lane and the promotion lane | The review proposed one list (idle, cutting, spooled, uploading, swapping, held). But cuts are spooled while an earlier one is stored, so one list would need the product of both |
| Who runs the steps? | The instance's one goroutine, in line. Only a promotion's upload and swap get their own | A goroutine for each step, as `life` has: a small cut has six steps, and waking threads is a quarter of a worker's time already |
| How do callers reach the machine? | A mailbox that never blocks | A mutex: the scheduler grants under its own lock, and the machine calls the scheduler. Unbuffered channels, as before: a caller could not give up on a commit that waits out an outage without a second goroutine |
| The engine's callback | Removed. `Tree.Cut` returns its cut, and the machine repeats one whose base is lost | Inverting it with `iter.Pull`: no change to the engine, but two places would count the retries |
| Effects | The machine calls the scheduler directly, and asks the instance eight questions that never wait | Returning those calls in a list: `Begin` has an answer on which the next step depends |
| Which actors does the simulator save with it? | Those of tests that set `Sim.Pace` | All: tests of placement run 150,000 actors and need no cuts |

None of the rejected ones was built.

## What moved

| Package | Owns | From |
|---|---|---|
| `node/save` | The order of cuts, commits, promotions and departures; requests | `saving`, `checkpoint`, `lead`, `promotion`, `handover`, `requests` |
| `node/ship` | Every pack and offer between workers, and what the follower is known to have | `delivery`, `worker/packs`, `worker/provisional`, three fields of `Status` |
| `node/restore` | `Choose`, a pure function of the plan and the generation; the order of a worker's loads | Tests of `plan.Why` in eight files; `wave`, `turns`, `arrivals` |

A direct commit and a promotion's now share one `Swap` and one `Book`. An exit still uploads and commits its files by itself, inside a departure.

## Differences that were accepted

- An exit waits for a round whose commit has outlasted its call. Before, the two could use the writer at once.
- Waiting for a promotion counts as a move's progress only during its upload. A round that waits for a swap in an outage now times out as other rounds do.
- A promotion's failed upload shows in the status at once, and not at the next gap between cuts.

## What the first runs found

- **A loop without a pause, which d18bb8b5 has too.** While an untried cut was on its way to the follower, the scheduler granted its promotion, the instance declined it, and the scheduler granted it again. On a real worker that burns a core for as long as the delivery lasts. In the simulator time stood still, in the ninth seed. A declined promotion now waits for the next cut.
- **Stale grants.** The old code kept a grant's flags in atomics that the scheduler set under its lock. With a mailbox, a grant can arrive after a move's cut has overtaken it. So the machine drops any grant that it holds when a cut ends, and the driver reads its mail before each `Done`. This was found by reasoning, before any run.
- **A field that moved.** A change that was written meanwhile read `CutHolder` from an inner status that no longer had it, and compiled. There is now one function that builds a status.

## Checks

`test/sim` runs the machine with the real `sched.Plan`, `life` and `placement`. It checks that each generation descends from the one before, that an acknowledgment holds all that preceded its request, that one upload is under way at most, and that no change is forgotten before its cut is kept.
It has eleven faults at each of seven steps, and random faults on actors that turn hot and calm: 236 acknowledged checkpoints, 612 promotions and 34 adoptions in 30 seeds. It catches five planted bugs.
Its follower takes no early offers, and its spool does not fill a disk.

## Attempt to break it

A model that had not written it compared `save`, `ship`, `replica`, `restore` and their driver with d18bb8b5, path by path. It found no hang, no stale grant, no cut without its `Settle`, and no acknowledgment without a commit. [The check of promises](promise-check.md#after-the-save-machine) ran on the result.

| Looked for | Why it holds |
|---|---|
| A promotion that is granted beside a requested one | The scheduler grants none during a cut, and `finish` declines an earlier grant before `End` |
| A request that a routine cut answers, or swallows | `Ask`, `Begin` and the taking of requests now run on one goroutine |
| A caller that waits for a machine which has stopped | Each submission also waits for `stopped`, and each request for the instance's end |
| An exit's `Flush` behind a held cut | `life` thaws first, and a forced stop keeps no files then |
| `Choose` against the tests of `plan.Why` that it replaced | The same in each case |

One wake-up can be lost, at the cost of one period of a batch. A request that arrives between the end of a routine upload and the next reading of the mail does not hurry that commit. It was left.
