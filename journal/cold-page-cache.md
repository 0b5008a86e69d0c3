# A restored actor's page cache is cold

## Problem

In the [baseline](baseline.md) five of the six hot agents answered 5 to 8 s after their host's death, and then took up to 78 s to get back to 90% of
their rate. Their files were local within a few seconds, so fetching was not the cause.

These agents read and rewrite 16 KiB pieces at random, 1,200 a second over 1 GiB. Before the death all of that was in the page cache. Afterwards each first
touch goes through the loop device, FUSE and the host's disk, and random reads get no readahead. Touching 65,536 pieces at random has a time constant of
55 s, which matches the climb. The shell agent reads whole files, and did not show it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep the block file in the host's page cache | A miss still crosses the loop device and FUSE, and everything is cached twice |
| Save which pages were cached with each cut | A walk of every file of every actor, all the time, for an event that comes once a week |
| After a restore, walk the files and read the newest | Reads gigabytes for idle actors, in the middle of a failover, and misses what is only read. Watchers would see every directory opened |
| **Follow the actor's own reads, and fetch each such file whole** | |

`Volume.Rewarm` watches the device's read count for five minutes after a restore. Only above 256 reads a second does it listen, with fanotify, for the files that are
being read. So idle and typical actors cost four small reads of `/sys` a second.

It asks for file handles, not descriptors: for a descriptor the kernel would open whatever the actor touched, and being a FIFO's reader for a moment changes what the
actor sees. A first version also looked for leases in `/proc/locks` before opening a file. That check could not be made free of races, and a program that takes a lease
must expect readers anyway, so it went.

## Result

Hot agents at half size, on the baseline's machines. Seconds from the first answer to 90% of the earlier rate, worst of five deaths before and of two after:

| | C | Go | Java | Node | Python | shell |
|---|---|---|---|---|---|---|
| Before | 70 | 66 | 71 | 56 | 78 | 1 |
| After | 3.5 | 6.0 | 4.2 | 4.8 | 3.5 | 1 |
| Seconds lost, before | 81 | 79 | 83 | 67 | 90 | 13 |
| Seconds lost, after | 17 | 20 | 16 | 20 | 16 | 11 |

It does not help a program that reads through `mmap`, which raises no event; the kernel's own read-around covers part of that. The pages are charged to the
worker's cgroup, not the actor's, and are limited to twice the actor's memory limit.

## Scattered blocks

That result was for agents a minute old. A full-size hot agent that had run for 20 minutes, on machines joined by tunnels of about 100 MB/s, then spent 60 s near zero
after a death. By then each 16 KiB piece of its files lay in another frame, so a miss, which fetched the 512 KiB around it, read up to 32 frames and kept a sixteenth of each. Rewarming
multiplied those misses while the background load was still running.

Now a read under 64 KiB fetches only its own frames, every live page of a fetched frame is kept, and rewarming waits until the volume is local. A second death, of a
younger agent, took 54 s from its first answer to nearly 90% of its rate, against 65. That is about what its 5 GB take through that link, so **we have not shown a gain**.

It may have a cost. Run in turn with the baseline on the same machines, typical C, Java and Node agents took 6 to 7 s to get back to 90%, against 4 to 5. This change and
the loading of volumes in turns came in together, and we did not separate them. In the same runs the hot C, Java, Node and Python agents went from 74 to 115 s down to 5 to 7.

## A gentle load

The cost was the load. A typical C agent on 8 cores made 92% of its turns from its first answer, while it fetched blocks on demand at about 2 ms each.
Two seconds later its volume began to load with 16 requests at once, and it fell to 75% until that ended. The wait only put the dip later.

Now the load begins at once, takes 512 KiB at a time, and rests as long as it worked. The same agent made 90% or more in every half second, and its 3 GiB took 15 s in place of 1.5.

Between machines that failed. A miss took longer there, and a typical Node agent stayed at 80 to 90% of its rate for 20 s or more, of a load that took 53. So the block server
now measures how long reads wait, and hurries a load under which they wait for a tenth of the time. In two deaths that agent, with 2 GiB of files, then did little for 3 s and was back at
90% after 5 to 6.

Only a volume whose turn has come is hurried so, or all of a dead worker's would be. One with 200 misses a second, or that mostly waits, needs no turn.

Saving which blocks were cached was again not built. These agents read all their files at random, so it could show no gain on them.

Full-size typical agents then took these seconds from their first answer to 90%, as the median and worst of three deaths on 8 cores: C 1.0 and 5.3, Go 2.0 and 2.0,
Java 0 and 1.0, Node 0 and **11.2**. We did not find the cause of the two long ones.

## From the mount on

A hot actor's refill from its [mirror](mirrors.md) began only after every rebuild on the worker, or 3 s. It now begins once its own sandbox is built, unless it holds a lease, which a restore cannot take while a file is open elsewhere.

A GB costs about 1.45 s of a processor here: 0.5 to allocate its pages, 0.4 to read the mirror, 0.15 to check it, and 0.3 to copy it through FUSE.
Splicing would save two fifths, and lose the check. A mapping of the mirror would save a fifth, and turn a disk's error into a signal. Neither was built.

The refill asked for four files at a time, with no bound on the reads under way. It now asks for parts of 1 MiB, as many as half the processors, shared among the worker's refills, and waits while the device has twice that many.
`BenchmarkPrewarm` with 1,024 files on tmpfs, three runs on a quiet machine:

| GB/s, and a reader's p90 in ms | 8 cores | 32 cores |
|---|---|---|
| Four files, unbounded | 4.4 to 4.8; 0.9 to 1.3 | 4.4 to 4.8; 0.8 to 1.3 |
| Three eighths of the processors, and as many reads | 3.0 to 3.5; 0.6 to 0.7 | 5.5 to 6.1; 1.1 to 1.2 |

So the first bound cost a quarter on 8 cores, and was widened to the present one, which has not been timed. With two large files, 32 cores gave 4.0 to 4.6 GB/s either way. We did not find what stops it at 6.
