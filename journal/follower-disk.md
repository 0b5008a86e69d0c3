# A follower's cut outranks its caches

## Problem

On a fleet with disks of 24 GB, followers refused 565 deliveries, and hot actors' cuts were 7 to 129 s old. One claim covered a copy's stored packs and its cut.
When busy actors' copies together outgrew the disk, the follower dropped whole copies, cuts included, and refused every actor's cuts for a minute. Most of what had filled the disk was also in the store.

One hot agent with 512 MiB of memory and as much in files, whose state compresses to 550 MB, took this on `--as-s3`, 35 s after its first failover:

| Where | MB |
|---|---|
| Owner: volume, spool | 540, 604 |
| Follower: stored packs, the cut, the mirror | 933, 604, 540 |
| Store, in three copies, with a minute of history | 3,914 |

## Options

| Option | Verdict |
|---|---|
| **A claim of its own for the cut, which goes last** | Kept. A short disk sheds a copy's stored packs, and a takeover then reads those from the store. Only a cut that does not fit beside other cuts is refused |
| **The cut in memory** | Kept, up to an eighth of the host's. It is in a memfd: Go's heap would need twice the size, and a mapping could be unmapped under a reader. No offset is used twice, so a late read finds zeros and fails its checksum |
| **A mirror in place of its packs** | Kept. The follower had each block twice. Packs under patched pages stay, as the next patch needs them |
| **No stored pack that the cut has replaced** | Kept, as it is a few lines. It frees a burst's passing memory, and little of a hot actor's |
| [Dense packs committed as they are](whole-packs.md) | Kept. It halves a burst on the follower |
| Punching dead frames out of stored packs | Not built. Under random rewriting nearly every frame of 64 pages keeps a live one |
| Counting cuts' memory as free for placement | Not built. A restore can take memory faster than a cut goes to the disk |

## Results

The fleet's next run on `--as-s3` had no refusal for disk in its first 40 failovers, though [its store filled](bugs/a-short-store-stops-the-compaction-of-spooled-actors.md) later. It had all of these and other changes, so that is no one change's gain.

**The target of half the disk for 75 actors is missed: it is no smaller.** These are GB, 80 s after the start of `stet bench --actors 75 --memory 128MiB --files 48MiB --workloads c,node,python --workers 2`, in one run each:

| | Store | Volumes | Copies | Mirrors | Spools | All |
|---|---|---|---|---|---|---|
| abb1fb0d | 18.3 | 3.8 | 4.0 | 0.4 | 0.3 | 27.8 |
| 9e36e362 | 19.0 | 3.9 | 3.0 | 0.2 | 0.4 | 27.4 |

Both were still growing. While the actors filled, the new build had up to 2.7 GB of cuts in memory.

Two typical agents on `--as-s3` had 1.7 times their live size on their followers after 11 minutes, and 2.1 times in each of the store's three copies. So the store is most of a local cluster's disk, and these changes cannot halve that.

## What is worse

- A false alarm, or an unheard instance that is discarded, uses up the mirror. Its packs must then come from the store again, and a death meanwhile loads the files from there.
- Placement sees up to an eighth less free memory on a follower of hot actors.
- A takeover that falls back to the last generation may lack packs that the cut had replaced.

## Found on the way

- **Unlinking under a lock.** A follower removed the last cut's packs under the cache's lock, and made directories under the set's. A report waited for those, and the lease for the report. No file is now touched under either.
- **Any actor that sent a cut counted as hot** on Stet's own store, and got a mirror. That was true until first cuts, and cuts that a slow store holds up, went to followers too.
- **Every spool was asked for its room at once,** so an actor with 3 MB spooled waited for a stalled store because of a neighbour's 2 GB. Those under an eighth of the largest now stay.

## Not done

**An owner's disk with room for one cut** refuses the next, since the last stays until that is whole. The follower's cut then ages until a commit comes, which is a known issue. With 144 MiB of disk and the store hung, an actor of 72 MiB had no recent cut on its follower after 30 s, and with ten times the disk it had. These cures were only reasoned:

| Cure | Why not |
|---|---|
| Remove the packs that the new cut replaces first | A commit under way still reads them, and a failed cut would leave neither |
| Keep the spool in memory, as a follower does | The likeliest. But it would take that memory from the cuts that this worker holds for others, on a disk that has no room for those, and a restart would lose it |

A commit from the spool moves 32 MB of old packs at most, and none that is under four generations old. By arithmetic, a hot actor with 5 GiB of files then has three to five times its live size in the store. Its follower is spared that by the mirror.

A second reader, a model, found no fault by reading. It noted that a mirrored pack is dropped even if a newer generation has left it and the cut still reads it. That matters only while the store sheds history at once.
