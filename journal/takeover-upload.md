# A takeover's upload

## Problem

A hot actor's successor [runs it unheard](takeover-unheard.md) until the follower's cut is committed. On a fleet that was 0.8 to 1.6 GB at 125 to 410 MB/s, for about 6 core-seconds a GB, and the actor was silent for 9 to 14 s.

## The limit

| For a cut of 1.3 GB | Seconds, computed |
|---|---|
| The lease | 1.5 |
| Once over 25 Gbit/s, to S3 | 0.4 |
| Twice that as shards, to Stet's own store | 0.8 |
| The claim and the commit on S3 | 0.2 |

So the silence could be 2.1 to 2.3 s. The fleet that we can borrow carries 700 MB/s, which makes that 3.6 s on S3.

## Where the processor time went

`BenchmarkStoringAFollowersCut` has a spool of 341 MB in which runs of four pages were rewritten. It neither encrypts nor sends. Each row is one run on one core of a busy machine.

| Copied as it is | MB stored | Seconds |
|---|---|---|
| Only whole frames, as before | 245 | 1.22 |
| Frames that are half live | 276 | 0.44 |
| Frames that are three tenths live | 305 | 0.68 |
| Every frame that has a live page | 340 | 0.74 |
| Whole packs, under their own keys | 341 | 0.42 |

The last four differ by less than that machine's noise. Encoding again was two thirds of the work, to save an eighth of the bytes. [The earlier choice](takeover-unheard.md#what-each-change-gains) had found only a quarter, on random chunks.
Whole packs are also [unsafe here](whole-packs.md#which-packs-go-whole).

The fleet's links later proved dearer than its processors, so **a frame is now copied only if it is three quarters live**, which stores 255 MB here. A real hot cut had only 15% of dead bytes under the earlier rule, so little is left to gain.

**MD5** was the other large part on S3. Some services ignore CRC32C and some refuse it, so neither can be assumed. Large packs carry both until the service has repeated the CRC32C in an answer, or has not.

## The rivals, in a death

The branch `tried/takeover-upload` (9e36e362) has each behind a switch, and `rivals.sh` runs them. One hot agent of 512 MiB died twice under each, with `--as-s3` on tmpfs and the cluster on eight cores of a busy machine:

| | MB | Upload after the claim, s | Silence, s |
|---|---|---|---|
| abb1fb0d | 379, 384 | 2.2, 1.5 | 3.4, 4.0 |
| Half-live frames, CRC32C and a wide window | 484, 444 | 0.9, 1.1 | 2.7, 2.9 |
| The same, begun at the first missed heartbeat | 488, 458 | 0.2, 0.1 | 2.0, 3.2 |

**At twice that size the gain did not show.** Four clusters ran side by side on a machine of 32 cores, each on eight of them with its store. Its host withheld about two cores. Each cell has one or two deaths:

| Silence, s (MB uploaded) | `--as-s3` | Stet's own store |
|---|---|---|
| abb1fb0d | 4.5, 6.2 (795, 798) | 4.8 (651) |
| As kept | 4.3, 5.4 (922, 1,114) | 5.2 (542) |
| The same, merging every frame with a dead page | 3.6 (785) | |
| The same, with whole packs | | 3.1 (224) |
| The same, begun early | 3.1 (925) | 2.1, 3.5 (240, 274) |

Uploads on S3 ran at 185 and 290 MB/s before, at 325 and 365 as kept, and at 450 with merging. Deaths that had nothing to upload are left out.
Where the store's three copies share the cores, each byte costs more than its encoding, so merging may be the better choice there. These runs are too few to tell. The branch also has a rule that merges only while the link is what the upload waits for. It was never run, and is the next thing to try.

Beginning early was the quickest in most deaths, though in the second death of the first table the actor first ran after 3.0 s in place of 1.7. It was [built later, and taken out again](early-uploads.md).

## On a crowded successor

The fleet ran 5a891f55, which has the half-live frames, CRC32C and the wide window. Six hot or bursting cuts of 0.6 to 2.0 GB took 3.3 to 8.1 s, at 130 to 280 MB/s, which is **no better than before**.
In the three that we looked at, the successor's eight cores were all busy, with its neighbours, the rebuilds, the refill and the tunnel. The link reached 600 MB/s for a second or two, and carried almost nothing in the first second.
Two typical neighbours took 10 s to rebuild beside such an upload, against 1 s elsewhere.

We first put all work on frames behind busy actors' memory. That was wrong twice over:

| What we saw | Now | Then |
|---|---|---|
| An idle actor's upload of under 1 MB took 1.45 s, and it was heard after 2.2 to 5.4 s | A cut of up to 256 MiB goes ahead of all memory. Smaller cuts have the link first | 0.09 to 0.2 s, and 2.0 to 3.0 s |
| A large upload left the link idle until the memory was loaded | It has a quarter of the processors ahead of memory, and another behind it | Heard after 6.1 and 6.2 s, against 6.9 and 5.9: within the noise |

Both are from two deaths with `--as-s3` on six cores. With a link of 200 MB/s, a cut of 620 MB is now heard after 4.4 to 4.6 s, where the limit is 4.05.
The line `uploaded a provisional cut` says what each upload has waited for.

## Sparing the link

A worker that codes its own packs sent 2.4 bytes for each that Stet's own store kept. So a takeover has the store's nodes code them, and goes back to doing that itself once one has not answered in 1.5 s.
On S3, two uploads of 2 GB had sent everything after 9 s, and then waited 8 s for one put. A put that is left behind is now sent again.

**On the fleet this has not clearly helped.** Hot uploads ran at about 110 MB/s before, and at 120 to 170 since, on other hosts. Idle successors, which had reached 250 to 280, got slower.
In the last run that we read (dfffdd85), two uploads ran at 40 and 63 MB/s while their workers' links had room. The store was the limit: its twelve nodes of two cores were idle for only 8 to 43% of the time.
They were sending about 1.1 GB/s, much of it to workers that were not taking a hot actor over. Each put took 0.9 s, so the window narrowed.

## The climb

A hot actor is under its earlier rate about until its files are in the page cache. With a mirror, the fleet read 2 GiB of them in 7 to 10 s beside the actor and its upload, and in 1 s alone. Without one they took 9 to 25 s.
We could not reproduce that here: 768 MiB took 0.4 to 1.1 s, also beside a writer or busy processors. The fleet's hosts are slow to back new page cache, which may be the cause.
Dropping the mirror's own pages behind that read, so that it reuses them, gained nothing here (0.86 to 1.8 s against 0.89 to 1.9).

A typical actor was rebuilt in 0.5 to 2.9 s from a warm copy, and in 4 to 15 s from the store. So a new follower now begins to fetch after 5 s in place of 10, with eight requests at once, and the busiest actors first.

## Six bursts on one machine

Six bursting agents of 192 MiB and five small ones ran on six cores, with the store on tmpfs, and one worker died. The worst lost 3.6, 5.4 and 6.5 s with these changes, and 4.3 and 5.1 s at 13a1cdef.
So at this size the old tail does not appear, and the runs show no gain. The full size, on a disk, was not run again.

## Not built

- **New followers that yield to other workers' takeovers.** They pause only for their own worker's. A window by delay would probably not notice: we estimate that their reads take 0.15 to 0.3 s while a put takes 0.9. The leader would have to tell them, and the next death would meet colder copies.
- **A mirror that outlives a false alarm.** The standby mounts it, and may change it. Its blocks' CRC32C cannot tell: ext4 ends a block of metadata with that same checksum, so a changed one passes.
- **Cuts of an actor that is unheard, or whose memory is still loading.** Both left actors unsaved for over 20 s on the fleet.
- **Skipping the trial of the store's room** that most growing takeovers make on S3, at 64 MB each.

## The deadline

[One clock](one-clock-for-a-cut.md) has since replaced what this section describes.

With six bursts on one disk, the store took 145 MB/s, and five takeovers gave up at their deadlines of 10 to 30 s. Those actors lost 24 to 73 s, though each had been running unheard.
An upload now goes on while its actor runs unheard and the store answers, until 45 s after the owner's last offer. That leaves 15 s of the promised minute for the last generation. Only the simulator has tried it.
At first the leader's rival, or one failed call beyond the old deadline, [still gave the cut up](bugs/a-late-failure-ended-a-takeover.md).

**Second reading, by a model that had not written it.** No fault was found: the last offer is never later than the death, and a worker that has forgotten it gets no extension.
On two local clusters, all store nodes were slowed to 10 Mbit/s, and the worker of an actor with 120 MiB of churning memory was killed. The actor answered after 26 and 27 s, from its last generation.
Both uploads ended at the old deadline, presumably as no pack was answered within 5 s. So **the extension itself, and whether 15 s suffice after it, are still untried on real programs.**

## Not tried

The store's put path was read and not changed. Shards and copies from workers already pass by the page cache and share their syncs. A plain S3 put makes and syncs a file on each of three nodes, which only `--as-s3` and narrow links use.
