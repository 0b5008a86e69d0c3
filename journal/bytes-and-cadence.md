# Spending a node's bandwidth

## Problem

A node has 100 MB/s for routine checkpoints, and its three hot actors alone would like several times that. What they get sets their checkpoints' age.
What they take must not raise anyone else's.

## Order of sending

| Option | Result |
|---|---|
| One token bucket, first come first served | Reasoned only. A typical actor's 7 MB would wait behind up to twelve 8 MiB packs, a second each time |
| The upload that has sent least goes next, in slices of 256 KiB | Kept. It needs no guess of sizes, and no classes. Uploads past four seconds of the link count as equals: without that, newer hot ones starved a larger one for over ten minutes |

The first version let an upload leave the queue between its slices, so it alternated with the hot ones: 1 MiB on a 10 MiB/s link took 200 ms in place of 100.
`TestHotUploadsShareTheBudgetAndNeverDelayAQuietOne` found that. An upload now queues again and gives up the link in one step.

## Where a hot actor waits

A hot actor's checkpoint is oldest just before the next commits: the time between its cuts, plus one upload. Bandwidth fixes the first. The second is ours to choose.

| Option | Result |
|---|---|
| Hot uploads share the link | Reasoned only. With three cuts of 7 s each, a cut is 21 s old when it commits and 42 s old before the next does |
| Take turns, waiting before the cut (`ddd961b`) | 7 and 28 s by the same arithmetic. But an upload gets only what quiet actors leave, so it is slow when that matters |
| Save up before the cut, then send at twice the rate | Kept. The saving queues like an upload with nothing in it, so sharing needed no new rule. [Figures](reference-worker.md) |
| Upload pages ahead of the cut | Reasoned only. The reference worker's hot actor rewrites two thirds of its memory in 4 s, and sending it takes 10, so nearly all would go twice |
| Cut when the actor waits | Not tried. No hot agent of ours ever waits |

Saving up makes the limit an average. We capped the savings at 20 s' worth and the pace at twice the limit, since a worker's link is meant to be ten times faster.

Hot uploads used to keep the token bucket empty, so quiet ones went at the link's rate and queued behind each other. Heavy uploads now leave a second's worth in the bucket.
A requested checkpoint also leaves compaction to routine ones.

One guess went badly wrong. To spare a restored hot actor its first slow upload, we estimated every first checkpoint from the dirty bytes. On the reference worker
idle actors then saved up for minutes: their checkpoints grew 137 s old, and no hot one committed in 90 s (`7908636`). The likely cause is that the volume's count of
written bytes is its loop device's, and has no starting point before the first cut. Now only an actor whose last upload was heavy ever waits.

## Fewer bytes

| Idea | State |
|---|---|
| Zero pages, and blocks that the file system has freed | Not stored |
| Pages rewritten unchanged | Not stored. A 128-bit hash for each page costs 0.4% of the data in memory. A restored actor has no hashes for its old pages, so it sends each once more |
| Frames that do not compress by a sixteenth | Stored raw |
| Skipping the cut of an idle actor | Not done. A generation that always advances is simpler to reason about and to alert on |
| Patches against a page's last whole version | Kept: [patches.md](patches.md) |
| Matching against all that the actor has stored | Not built. Our agents draw their data from a pool of 16 MiB, so it would show a gain that the design's 2 to 1 rules out |
| Stronger compression | Not built. The agents' data is within 6% of its entropy already |
