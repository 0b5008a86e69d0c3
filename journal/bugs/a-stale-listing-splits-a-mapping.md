# Registering from an old listing split a mapping

Found by a model as tester.

**How it showed.** Under routine checkpoints, `mremap` of one buffer failed with `EFAULT`. The buffer was in two parts.

**Cause.** Each round, and each estimate of what was dirty, listed the mappings of the running actor and then registered those ranges. The kernel splits whatever lies across a range's edge by then.

**Fix.** A round that finds data in an unregistered mapping lists and registers in a brief stop. The estimate registers nothing.

**Cost,** not measured: one more stop in such a round, for every 64 processes.

**What is left.** A thread whose sleep has over 120 ms to go is not stopped, so the worker would have to stall for that long between the two calls.

**Test.** `TestACutSplitsNoMapping`. With 16 MiB of other memory it passed without the fix, as a second round joined the parts again. With 5 MiB it fails.
