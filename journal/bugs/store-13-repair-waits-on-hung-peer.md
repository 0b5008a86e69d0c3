# store-13: repairs wait for ever on a peer whose reads hang

**How it showed.** A node had 7 of 32 blobs after 90 s, though a sound peer had all.

**Cause.** A read from a peer ended only if that stopped answering pings.

**Fix.** Every read from a peer, for a repair or a client, ends after 2 s without frames, not counting the time that their taker needs. If no source has more, each gets one more turn of 10 s.
Nodes whose disks are stuck are asked last, the local one included.

**Cost.** A read that no node can advance within 10 s now fails, and the client repeats it. A local read that has begun to hang cannot be interrupted.

**Test.** `TestRepairsGoRoundADiskWhoseReadsHang` fails without the deadline and the order. The case passes.

**Attempt to break it.** A second look read the fix, and ran its case again and its test on two cores. It found nothing.
