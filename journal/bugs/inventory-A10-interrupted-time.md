# inventory A10: an interrupted `time` returns 0 on another vDSO

**Open.** A signal handler that runs at the cut returns into the old vDSO, whose data reads as zeros in its stand-in. It takes a signal within a few instructions of `time` or a coarse clock, a cut within that handler, and a restore on another kernel build.

**Considered, not tried.** The data's layout differs between kernels and is described nowhere. Filling every word with the time would mend `time`, and send the coarse monotonic clock decades ahead. Searching every stack for signal frames would lengthen each pause, and a stale frame would tie its actor to one kernel.
