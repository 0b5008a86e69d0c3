# A store that fills up

## The problem

Three stores of 1 GiB, with 320 MiB of live data, filled in seconds and never recovered. Generations were retired only by a commit, a commit needs room, and the packs
of each failed upload stayed until a commit too.

## Who retires history

| Option | Verdict |
|---|---|
| The store drops old generations itself | Reasoned only. It would have to read heads and manifests, and another maker's service would not. |
| The leading controller, for every actor | Reasoned only. It cannot know which generation a restored volume still fetches from. That could go in the head, but older workers do not write it and older controllers would drop it. |
| The owner, and the controller only where there is none | Built. The owner also does it inside its commits, so a busy actor costs no extra swap. |
| Always, a minute after the cut | Reasoned only. A user who saves by hand, waits and rolls back relies on history that stays while nothing is cut. |

## How full is full

The first idea was a share of the disk. A developer's disk of 1 TB with 80 GB free would then have kept no history and refused every actor. So the share is of what the store could hold:
its own bytes, plus the free space, less the reserve. Every answer carries the verdict in a header, so a busy worker hears of it at once, and an idle one asks every 3 s.

The reserve has steps. Large packs stop first, then small ones, then repairs. Without the first step a hot actor takes every byte that is freed.
Objects of up to 16 KiB lie in the metadata, and used to go on eating the reserve; now only conditional writes may. A head of over 16 KiB was a blob, and so could not have been swapped on a full store.

## Collection without listings

A sweep listed the actor's keys, which asks every group, and read each new manifest: one read for each commit. A pack is read by an unbroken run of a writer's generations, so the writer
notes that run when the pack drops out, and deletes it once the head keeps none of them. Pins name a manifest, not a number, and are read once. A property test holds the result to exactly what a sweep leaves.

## Result

With the same disks and writers, all actors were saved 3 s after the writers went quiet.
