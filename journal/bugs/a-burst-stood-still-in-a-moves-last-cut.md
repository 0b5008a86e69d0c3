# A move's last cut could carry a burst, or wait behind rounds

**Found** in the logs of drains between machines, and by reading.

**Seen.** One last cut ran into the limit of 4 s, and its move began anew. Another, of 15 MB, took 6.5 s.

**Cause.** A move stopped its actor by how long the last round had taken, and did not look at what had changed since. A last cut of over 4 MiB also had the same rank on the link as the rounds of the worker's other moves. The second cause fits the 6.5 s. The logs do not say which one the 4 s had.

**Fix.** The source estimates what the last cut would carry just before it, and again after it has waited for the target. If that is much, another round follows. A move's last cut ranks with small cuts, whatever its size. See [the decision](../short-blackouts.md).

**Cost.** Each estimate flushes the volume and scans the page tables, while the actor runs and is not cut. That took under 0.1 s for typical actors, and up to 1 s for hot ones.

**Tests.** `TestABurstAfterTheLastRoundIsNotCarriedByTheLastCut`, `TestNorIsABurstThatBeginsWhileTheMoveWaitsForItsTurn` and `TestALargeLastCutWaitsForNoRound`.
