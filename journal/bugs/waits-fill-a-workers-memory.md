# One tenant's waits filled a worker's memory

**Found by** a model as tester of the guards between tenants.

**How it showed.** 500 calls of `WaitCommand`, on a command that had printed 4 MiB, took a worker from 51 to 2,750 MiB. None was refused.

**Cause.** Each wait gathered both tails with no share, and every reader kept a buffer of 256 KiB while it waited.

**Fix.** The tails count by their bytes against places that a worker's actors share. A reader borrows its buffer only while it has output to pass on.

**Not chosen.** Reading the tails after the exit. By then one output may have pushed the other's tail out of the log.

**What failed.** With a share, but tails that grew by `append`, the worker still came to 1,002 MiB. As rings it came to 662, since each reader of a burst took 1 MiB to read the log. That is now 128 KiB.

**Cost.** The 33rd or so wait with full tails on one actor is refused.

**Test.** `TestWaitsHoldOnlyTheirActorsShareOfOutput`.
