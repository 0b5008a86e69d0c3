# A worker's restart lost billed bytes

Found by a model as tester. Two downloads of 20 MB, with a restart of the worker between them, were billed as 20 MB.

The worker itself counts relayed and uploaded bytes. The next one counted on from the head, which has them only as of the last commit, and the feed takes the highest reading of an epoch.

Each reading that leaves the worker is now also written to the instance's directory, and the next worker counts on from there. A reading waits 250 ms at most for that disk. Bytes that no reading had seen when a worker is killed are still not billed; there is one every 10 s.

Test: `TestUptimeAndBilledBytesOutliveAWorkersRestart`.
