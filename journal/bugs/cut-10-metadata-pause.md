# Long pauses for an actor that changes many inodes

**How it showed.** `chmod` at random among 400,000 files gave pauses of about 240 ms at every cut.

**Cause.** Before a pause a fast writer is slowed by the device's limit on dirty data. The kernel applies that only to writes of data. So each pause flushed tens of megabytes of inodes, and the limit on that flush grew until they fitted.

**Fix.** If a flush under that limit still writes over 6 MiB, the engine's throttle holds the actor to a crawl until the cut is taken, and the volume is flushed until little is left.

**Cost.** Such an actor hardly runs for the length of one large flush and the cut, in stops of 20 to 75 ms. Those stops are not in the pause that is reported.

**Test.** `TestPrepareSlowsAnActorThatKeepsChangingInodes` fails if nothing slows it. In `metadata-pause.sh` the median pause is now 4.9 ms, at a load of about 55 on 32 cores.

**Attempt to break it.** A second look ran the case again, for a median of 6.5 ms. An actor that kept copying and removing `/usr/include` had a median of 6.5 ms and at most 33 in 74 cuts, at a load of about 250 on 32 cores. Nothing was changed.
