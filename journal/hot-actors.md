# Hot actors: to the store, or to the successor

## Problem

A hot actor (1 GiB of memory, 5 GiB of files, 300 MiB/s) gets 11.7 MB/s of a full worker's budget. So 235eed42 committed it every five minutes, and it lost 180 to 307 s at a death.
Hot actors are 4% of all, and so set the p99. No encoding fits three of them into 100 MB/s.

## The two designs

*Straight to the store* needs only a larger `--bandwidth`. We gave the agent a third of what 400 MB/s leave to three hot ones, and built the same commit with `version.Provisional` out of reach.
*To the successor* is `55620e40`, `6c9c51d4` and `7d93a0cb`, on 11.7 MB/s. [The manual](../docs/thresholds.md#hot-actors) has its rules.

    stet bench --workloads c --paces hot --files 5GiB --workers 2 --windows 0 --drains 0 --deaths 2 --scratch /dev/shm --bandwidth 11666666 --rest 35s --settle 35s

| One C agent | Straight | Successor | Straight | Successor | Successor |
|---|---|---|---|---|---|
| Machine, for the whole cluster | Quiet, 32 cores | The same | 5 cores of a busy one | The same | The same |
| Commit | `32bc47c5` | `32bc47c5` | `509cc4c7` | `509cc4c7` | `fde18de7` |
| Files, GiB; deaths | 5; 1 | 5; 2 | 1; 3 | 1; 3 | 5; 1 |
| **Seconds lost** (of three: median, worst) | **12.1** | **7.4, 10.8** | 9.3, 9.5 | 10.2, 11.1 | 20.9 |
| Age of the newest cut elsewhere: median, worst | 3.7, 5.8 | 2.6, 3.9 | 3.4, 5.6 | 2.7, 4.2 | 3.1, 4.6 |
| Death to thaw | 1.5 | 2.8, 3.3 | 2.7, 2.9 | 4.8, 5.5 | 8.5 |
| Then to 90% of its rate | 5.3 | 2.4, 4.2 | 2.0, 2.1 | 0.9, 2.5 | 10.4 |
| Upload at the takeover | | 1.8 GB in 1.2 s; 2.8 in 1.8 | | 1.0 to 1.3 GB in 3.1 to 3.8 s | 2.4 GB in 7.1 s |
| MB/s to the store | 76 | Its budget | 73 | Its budget | Its budget |
| MB/s sent to the follower | | 122 | | 128 | 126 |
| Cores: both workers; the stores | 2.4; 2.3 | 2.4; 0.2 | 1.0; 0.9 | 1.4; 0.2 | 1.9; 0.3 |

These are few deaths, and no p99. The straight run on the quiet machine was ended by our time limit in its second death. No promotion fell into the successor's windows, so its cores leave those out.
In a window of 100 s that had one, with 2 GiB of files, the store took 13 MB/s and 0.3 cores.
Earlier runs on the five cores, with builds and tests beside them, lost 9.5 to 18.5 s in five deaths with 1 or 2 GiB of files. One cut was 7.7 s old, and we did not find why.

**The target of 10 s is reached in some deaths and not in all.** The commit adds 1.2 to 1.8 s, during which the volume loads anyway. The largest part left is the climb after the thaw.
Where the successor shares five cores with three stores, the upload and the load starve each other.

| A year for 2,000 workers, extrapolated from 384 store nodes at $1.50 an hour for 200 GB/s in three copies | The store takes | It costs | Between zones, beyond today's |
|---|---|---|---|
| Straight: 65 + 3 x 76 MB/s | 590 GB/s | $15M; $20M at the full 400 MB/s | 770 GB/s, as two copies |
| Successor: 100 MB/s, and 3 x 122 to followers | 200 GB/s | $5.0M | 730 GB/s |

So the successor is the default. It loses no more, for a third of the store. Its price is about 3 GB of disk on each of two workers, and minutes lost if both fail.
Neither design is affordable where traffic between zones is charged: at $0.02 a GB, 730 GB/s are $460M a year.

## Choices

None of the rejected ones was built, unless it has figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who holds what the store lacks? | Both. The owner keeps the packs in a spool, so the follower stays a cache | Only the follower: its death would have the owner read all 6 GiB again. Leaving pages dirty until the commit: each cut would hash gigabytes |
| Who makes routine commits? | The owner, from its spool, in the background | The follower: it may not write another's actor, and each commit would depend on two workers |
| What is a provisional cut? | An ordinary generation, whose packs are not in the store yet | A format of its own. As it is, the rebuild, the warm copy and the commit need no new reader |
| What does the follower upload? | The packs as they are, about 30% of them dead | Only live pages: that takes processors from the rebuild, and changes the manifest under a volume that is still loading |
| Under which keys? | The next epoch's | The writer's: a sweep between the claim and the commit would delete them |
| How is a later cut laid on a promoted one? | By frame and page, in `repack.go` | By offset, as compaction does: a page that is borrowed meanwhile would be left in a dropped pack, and forks' shared pages would be stored once each |
| Who commits a promotion? | The instance's goroutine, between two cuts | Its own: the writer would have two callers. The price is that an outage which begins just then stops provisional cuts |
| When does the upload begin? | At the claim, beside the rebuild | At the first missed heartbeat, which would gain about 1 s before the thaw. It needs a right to write a living worker's actor and a new rule for sweeps, and each false alarm would send an overloaded store gigabytes |
| How often? | 3 s | 2 s would gain about 1 s, but three hot agents already send 370 of the 400 MB/s |
| Beside 235eed42? | Off until the cluster's version is 5 | After a downgrade its worker would lay the volume's changes over the head, without the spool's |

## Each change's own gain

| Change | Before | After |
|---|---|---|
| Provisional cuts (`6c9c51d4`), 2 GiB of files: the worst age | 123 s | About 5 |
| A Start overtakes its standby's rebuild (`7d93a0cb`) | Rebuild + upload | The longer of the two. In the last column above they overlapped for 4.8 s |
| A requested checkpoint copies frames that are half live as they are (`BenchmarkCommitOfABacklog`) | 219 ms, 48 MB | 59 ms, 60 MB. With 70% live: 139 ms, 52 MB |
| A hot actor moves to its follower, which does not decode the stale generation | A cold target fetched for about 8 s of a drain's 28 | Not measured |

In the scheduler's simulation, three hot actors are 3.7 s old at worst, for 351 MB/s to followers and 94 to the store. Eight on one worker are 19 s old, as they share the 400 MB/s.

## What went wrong

- **Others judged a hot actor by its generation's age.** It looked idle to the triage of a lost zone, unsaved to rebalancing and the alert, and slow to the race of restores, whose rival would have run the old generation. Each now allows for the follower.
- **A claim without an answer cost the cut,** since the next Start could not know what it had replaced. The adoption now reads the head and resolves that itself.
- **A false alarm dropped the follower's whole copy,** as any rebuild that was called off did. We found that by reading.
- **A leader names a new follower when an actor turns hot,** and told the owner up to a minute later. It tells those owners first now. That has no test.
- Three first drafts of tests were wrong: one asked for a second checkpoint on a budget that could never pay for the first, one kept failing the rebuild of a cut that was committed by then, and one looked for calm during rebalancing.

## Checks

`test/sim` has 14 faults at each of five steps of an adoption, with the owner killed, hung or cut off; about 200 adoptions among random faults; and four planted bugs. `test/e2e/hot_test.go` has the real thing.
The checker kept every promise through 91 faults and 55 failovers of two actors. Of its follower's uploads 15 worked and 4 failed, and of its commits 13 and 5:

    go run ./test/check --seed 2 --actors 1 --special hot --errands=false --faults 90 \
      --stories hot-owner-fails,hot-both-fail,hot-store-fails,hot-both-fail,hot-follower-fails,hot-store-fails,hot-owner-restarts

## Attempt to break it, by a model that had not written it

The actors rewrote and checked 12 MiB of memory and of a file, on local clusters with `--bandwidth` at 20 kB/s or 4 MB/s.

| What broke | How it showed | Fix |
|---|---|---|
| **A torn checkpoint was acknowledged.** The note of the spool's cut lay inside the spool. With the directory removed, a restarted worker took it for empty | After a resume the file disagreed with memory | The note lies beside it. The old test had removed only the packs |
| **After a recovery of the store every further cut was void,** as it bore the old mark until the next promotion | `inspect` showed 0.2 s on the follower, and a death lost 41 s | A writer commits before it runs ahead again, and one that is ahead asks for that commit |
| **An actor in debt whose last cut was under 4 MiB got no cut at all** | 73 s old after a move, with no follower's age | It goes to the follower once its interval has passed. Not after 3 s, so that typical actors on a full worker stay with the store |
| **A spool kept its room while volumes had none.** It was limited like a cache, but caches are dropped | A neighbour's writes failed for three minutes, until the test gave up | The backlog is stored at once. A mere request could wait minutes for the budget. The next spool needs thrice the room, so that this cannot recur each minute |
| A follower that was short of room would drop its copy, and be sent all of it again for each cut | By reading | It refuses packs for a minute |
| A connection remembered the first 16 cuts after a commit, and the last. A promotion so released only the input of the first 48 s | By reading | It remembers the first, and the last 63 |

These held: a damaged spool at a checkpoint and a missing one at an exit; an owner that is back at once; a follower's restart or slow link; four short hangs before a death; a death with two controllers'; fork, rollback and `down`.
So did 14 rounds with three actors in three zones of nine stores: lost zones, double failovers, double restarts, deaths in moves, cooling. An actor was ahead at the start of only six of those. `fsck` passed, and after `rm` the spools and copies were gone within three minutes.

The checker had no planted bug for its hot stories. It now has three, and each broke a promise: half an upload, a provisional cut shown as saved, and a restart that ignores the spool.
It would not notice a follower that never adopts; `test/e2e/hot_test.go` would. Its hot actor has no durable connection, so `TestAProvisionalCutReleasesNoDurableReply` covers that, and fails if a provisional cut moves the watermark.

Not run: a real 235eed42 beside it, a nearly full store at the takeover, a raced rebuild, outbound connections or a command's output through an adoption, and anything at full size.

## A promotion after a burst

The worst first save beside a hot actor took 11.6 to 13.8 s, against 4.5 to 5.7 with 235eed42, on six quiet cores:

    stet bench --actors 12 --workloads c,go,python --memory 128MiB --files 128MiB --windows 0 --deaths 0 --drains 0 --workers 2

The Go agents compile first, which puts them ahead of the store by up to 58 MB. A cut needs only the price of the last one, or nothing while its actor fills its state, and borrows the rest. But a promotion had to be paid in full, from a share of 12.5 MB/s.
It now borrows likewise if the newest cut rewrote under 4 MiB or had grown, and only what an actor may owe (60d81609). An actor that goes on rewriting pays first, as before.

That command then gave 4.0 s, in one run on four busy cores, with no run of the older builds there. In a smaller trial, four programs stopped rewriting 20 MiB beside a fifth that went on. The builds took turns:

| | 235eed42 | Before | After |
|---|---|---|---|
| Until the last was saved, s | 2.5, 3.8, 1.9 | 2.6, 4.7, 2.8 | 4.5, 0.9, 0.6 |

Backlogs of that size hardly show the regression. The cause of the 4.5 was not found.
A hot C agent with 200 MiB of files lost 8.4 s in a death before these changes and 7.4 after, with its cut 4.9 s old in both. That is one death each, on four overloaded cores.

## Open

[Other swaps that cost the follower's cut](bugs/followers-cut-lost.md) and [the climb](mirrors.md) were dealt with later.

- The first commit after a worker's restart takes no provisional cuts while it stores the backlog.
- A move still commits its rounds to the store.
- For about one delivery after a promotion's commit, the follower's cut is void. A death then goes back to the promoted cut, which is as old as its upload took.
- Every run kept the spool in memory. That short-lived packs spare a real disk is an inference from the kernel's 30 s of delay. Nothing ran between machines, and the slowdown at this cadence was not measured.

## Adoptions that had not been run

A model ran each once on a local cluster, with a hot actor of 12 MiB and a command that printed 300 lines.

| At the takeover | Result |
|---|---|
| The store is nearly full, at two levels | The cut was adopted, and the command's output was whole and in order |
| The store refuses every commit | The last generation ran, as the manual says |
| The follower is drained a second after the death | It committed the cut, and a third worker ran that. The output was whole |
| The store takes 10 Mbit/s | The upload was given up after 15 s, and the last generation ran |

The checker kept its promises through the stories of a hot actor's owner, its store and a notice. A raced rebuild has only the simulator's test. Version 4 and outbound connections were again not run.
