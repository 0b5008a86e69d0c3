# How many workers are wanted

## Problem

`stet_memory_missing_bytes` counts pending actors. A full fleet refuses new ones, so none is pending, and an autoscaler saw nothing. Placement also spreads actors, so no worker ever becomes empty.

## Choices

None of these was measured, and no autoscaler has been run against the metric.

- The metric is a number of workers, and not of bytes. Every autoscaler can set a size, and the leader already knows what a worker holds.
- A refused start asks for a twentieth more, for a minute. Adding up the refused actors' memory was rejected: a client that retries would count many times, and an actor's limit says little of what it will use.
- Pending actors count only by their memory. One that waits for a kind of processor would otherwise grow the pool for ever.
- The fleet must outlive the loss of one worker, as a reserve of 5% is less than a worker in any fleet under 20.
- `stet node spare` only names workers. Draining them is left to `stet node drain` or `kubectl drain`, so that whoever removes the machine also knows when it may.
