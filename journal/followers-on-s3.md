# Followers on any S3 service

## Problem

On another maker's store, d18bb8b5 gave no actor a follower and committed each every 5 s. A host's death lost 5 s, or minutes of a hot actor, and every restore was cold. Production would mostly run there.
Copying the design for Stet's own store would not do. A cloud bills each request and each byte between zones: by our estimate, followers in other zones and commits every 0.7 s come to $672M a year for the planned fleet, whose workers cost $33M.

## Rehearsing it

| Option | Outcome |
|---|---|
| The client ignores the store's hints, and sleeps | Not built. It could not run an earlier release, and nothing would notice a call that is not S3 |
| A proxy in the hub | Not built. It doubles the cost of TLS on a machine that is being measured |
| **The store's nodes drop their hints, refuse their own calls and wait 40 ms** | Kept (8f2345b6). They also count what a cloud would bill |

The directory remembers `--as-s3` by naming no `store-peers`, as a real one would. So d18bb8b5 runs there unchanged, through `--stet`, and cannot drop the setting.

## Choices

- **The leader tells workers what the store is**, with their followers. A worker could tell from the store's answers, but not while that is down. Until it is told, it commits as on Stet's own store, which costs only requests.
- **`--interval` keeps its meaning**, the age of the last commit, and no longer costs an actor its follower. Before, `--interval 2s` made a hot actor lose minutes. An actor that d18bb8b5 stored on S3 cannot be told from one with `--interval 5s`, so it keeps that promise and gains a follower.
- **A worker alone in its zone is followed from another.** That bills bytes, but the loss matters more.
- **Workers are paired by version.** An owner without a peer of its version is told of no follower, so neither side depends on the other's refusal. The stranger still keeps a copy of what is stored.
- **A fed follower follows offers, not heads.** Reading the head every 5 s, as a follower that is sent cuts did, would be 30,000 requests a second in the fleet. Each offer names the last commit, whose packs the owner has sent.
- **Being ahead of the store no longer means hot.** On S3 every actor is. That test would have moved actors off every worker, given each follower every key, and updated a mirror at every cut.

### Dealing out followers

[A later design](scattering.md) has replaced the rules of this section and the next two.

| Option | Outcome |
|---|---|
| Every record names its follower | Not built: a write for each start, and 100,000 in a zone's loss |
| Spread a worker's actors by a greedy pass in each round, with no state | Not built: one actor's arrival moves its neighbours' copies |
| Give an actor another follower as soon as it turns hot beside a neighbour | Not built: a burst is over before the new one has the copy, and a death meanwhile restores cold |
| **Hash, and name the followers of busy actors. Part neighbours after 30 s** | Kept (986f8368) |

A slow follower is found by its owner and replaced for that one actor, since the owner may be the slow one. The waits double, so an owner that complains of everyone gets at most five in ten minutes.

`BenchmarkARoundOfFollowers` then had 150,000 actors on 2,000 workers. A round comes once a minute, and at each loss of a follower. These are two runs each, at a load of 44 on 32 cores:

| | de328d9d, on its own store | 986f8368 |
|---|---|---|
| The scheduler is held, s | 0.17, 0.20 | 0.24, 0.28 |
| The same, in the first rounds | 0.15, 0.23 | 0.46, 0.56 |
| Outside its lock, s | 0.65, 0.78 | 0.75, 1.0 |
| Writes to the index, once | 6,082 in one round | 60,286 in 15 |

That leaves out the reports, in which each actor's holder comes and goes at each commit. No fleet of that size was run.

### Scattering a death

In a fleet run, one successor took 11 or 14 of a death's actors. Its logs were gone, so we looked for every way in the code, and closed three:

| Way | Now |
|---|---|
| Each worker that had lagged was passed over for five minutes. In a zone of six the last one followed all, and then lagged too | Lagging counts for nothing once over a third of a zone have |
| Actors that passed their followers over all went to the emptiest worker. One on its way counted for 3% of a worker, so 13 came before it looked as full as the others | Each counts for two processors. In the test an empty worker gets 4 to 7 of 15, among five |
| Followers were chosen without a look at their load | A saturated one counts as three busy siblings, and so does a hot sibling. The least loaded of equals is chosen, by processors and disk |

A limit on the actors of one owner that a worker follows was not built. Idle ones go by hash, which needs no writes, and a limit would move their copies whenever a neighbour arrives.
In the next run on `--as-s3`, the most that one of five successors took was 2 to 4 of 9 actors at first, and 7 to 9 of about 20 at the end. A worker that had returned empty was among them. The changes were not measured apart.

**Replacing a slow follower did harm there.** A hot actor's deliveries took 3 to 7 s, so its follower counted as slow. The next needed 10 to 15 s for its first cut, and so was slow too. Cuts were up to 25 s old.
A follower now has time for the actor's files as well, and stays while its cut is younger than a new one's would be.

### Keeping a follower

Hot actors' cuts were still up to 56 s old, and some rebuilds took 12 to 23 s on idle successors. We ran a third of [that fleet](where-the-time-went.md) with every step logged and goroutines dumped each second: 52 agents on six workers, one dying every 25 s.

**Each death and each return dealt the followers of all busy actors anew,** often there and back within seconds. In 130 s, 24 busy actors changed followers 95 times on the own store and 195 on `--as-s3`, against 2 and 5 in a calm minute. About one change in eight was for a dead follower.
A change cancels the delivery under way, and the next carries 1 to 2 GB. The slow rebuilds were reading from the store. On S3 a typical one took 0.2 to 1.0 s on a follower of over 25 s, 0.8 to 8.4 s on a newer one, and 2.6 to 20 s elsewhere.

| Option | Outcome |
|---|---|
| No change within a minute of any death or return | Not built. A fleet of 2,000 has no such minute |
| One change for each actor in five minutes | Not built. All would spend theirs at the first death, when the next is likeliest |
| Feed the old follower until the new one has caught up | Not built. It sends each cut twice, from an owner that is already short of processors |
| **Once it has been dealt a follower, an actor leaves that only after five minutes with a reason** | Kept. One that is dead, slow or of another version still goes at once |

Both rules then ran once on each store, in turn on the same machines, with four deaths:

| | Own store: before | After | `--as-s3`: before | After |
|---|---|---|---|---|
| Changes of busy actors' followers, forced ones included | 64 | 37 | 78 | 28 |
| Hot and bursting actors' deliveries that were not taken | 14 of 44 | 13 of 55 | 10 of 53 | 8 of 59 |
| Their oldest cut that another replaced, s | 81 | 33 | 26 | 32 |
| Lost: median, 90%, worst, s | 3.2, 8.7, 53 | 3.9, 18, 75 | 6.9, 20, 84 | 6.6, 17, 37 |

**So the changes halved, but these runs show no gain in seconds.** On S3 only two deaths of each run had been measured when we ended it. An earlier run of the new rule, on other machines whose hosts withheld up to half of their cores, lost up to 153 s.
On 18 workers and S3, hot and bursting actors changed followers 51 times with the rule and 84 without, and [lost less with it](where-the-time-went.md#earlier-runs). But the hosts withheld more in the run without, so that proves no gain either.
We had taken the churn for the main cause, and it was only one of several. The rest of the tail was this:

- **The same actor meets a second death** 25 s after its first. Its upload, its load and its first cut on a busy successor can take that long.
- **Actors pile up,** as nothing moves them to workers that return empty. The last of six had 20 to 24 actors in place of 9, and 0.5 to 7 GB of memory available. The kernel then evicted their files' cache, and block servers took two cores.
- **On such a worker every step is slow.** A capture of 0.6 s took 3 to 9, and a spool of 0.9 s up to 13.
- **After failed stops a cut waits 10 s,** to keep their pauses to 1% of the actor's time.

## The bill

`BenchmarkTheBillOfS3` runs a few C agents of one pace with `--as-s3`, waits 5 minutes and counts for 6. Each figure is for one agent and minute, from one run on a loaded machine. The new release is 9317da58, and 0fde7816 for the hot agent.

| Agent | Release | Puts of packs | Swaps | Reads of packs | Reads of heads | Deletions | MB put | MB read | MB to its follower |
|---|---|---|---|---|---|---|---|---|---|
| Idle, 64 MiB | d18bb8b5 | 12.6 | 12.5 | 0.7 | 7.5 | 10 | 0.09 | 0 | |
| | New | 2.0 | 2.0 | 0 | 0.75 | 0.6 | 0.03 | 0 | 0.56 |
| Typical, 256 MiB at 5 MiB/s | d18bb8b5 | 41 | 13.4 | 508 | 6.6 | 41 | 104 | 106 | |
| | New | 18 | 2.0 | 39 | 2.3 | 17 | 66 | 61 | 199 |
| Hot, 64 MiB at 24 MiB/s | d18bb8b5 | 131 | 13.3 | 650 | 13 | 130 | 395 | 215 | |
| | New | 8.8 | 0.5 | 0 | 0.7 | 5.7 | 34 | 0 | 620 |

In a trace of five minutes of the typical agents, every read of a pack came from the owner, and none from a follower. The nodes themselves made about 920 reads a minute in either release, mostly under `access/`.
The fleet's 144,000 idle and typical actors would pay $13.7M a year for puts and $6.0M for reads before, and $3.8M and $0.5M now. This hot agent is too small to extrapolate from.

## What went wrong

- **The first count was too short.** It ended after five minutes, just as compaction began. A commit that empties stored packs then made one request for each frame: 1,285 for two commits, in 7 s. Fetching them first, across gaps of 64 KiB, left 134 a minute for each agent, and across 512 KiB 39.
- **A follower that placement passes over is worse than none.** After one slow takeover a worker was the last choice for five minutes, and still followed most actors: 20 of 24 takeovers committed there and restored cold elsewhere. On 16 machines, typical actors went to an empty worker without their copies, and took 13 to 19 s in place of 2.5.
  Now a busy actor goes to its follower at any load, and is dealt one with the memory and disk for that.
- **The leader did not know of the first cut on a new follower**, so a death within a heartbeat went to the old one. The test of a slow follower lost 12 s that way. Followers now report what they hold.
- **SeaweedFS failed the store's contract**, and we first blamed its start. The contract named packs `HEAD/N`, and it cannot have an object and a folder of one name. Stet's own keys never do.

## SeaweedFS and the upgrade

On SeaweedFS 4.18, 16 writers added to one counter by swaps. It held exactly the 320 or 640 that had won in each of three runs, with 35 to 89 lost races. The 320 took 36 s.
Hot, typical and idle agents went on from cuts of 0.9 to 1.3 s before their worker's death, in two runs.

`TestUpgradeWithHotActorsLosesNothing` passed from d18bb8b5 on both kinds of store and in both orders, once, just after 694e1305. With the workers first, it holds deaths in the mixed state only to acknowledged checkpoints, since an old leader pairs unlike workers.

## Attempt to break it

A second reader went through the fed follower and `Prefetch`, by reading, with one unit test and no cluster.

**A copy grew without bound** (fd8e3315). A follower that had no room for an actor's generation gave up before it pruned, and it keeps a copy that is being sent packs. Here it is sent every pack of every commit, so in the test ten commits left ten times the actor.
By reading, such a copy counts as a busy actor's. It would have pushed out the idle ones, and then had the worker refuse all cuts for a minute. A copy is now pruned whether or not its generation fits.

**Left as it is.** An idle actor whose generation does not fit still counts as busy there, and the packs that its generation reads stay beyond the limit. The ledger does not know of the directory that `Prefetch` fills, which lasts for one commit.

Nothing was found in forgetting a cut while heads are seldom read, or in pruning beside a newer offer. A hole in a prefetched pack fails its checksum, and the store is then read.
