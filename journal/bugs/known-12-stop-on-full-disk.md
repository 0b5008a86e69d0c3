# known-12: a store node that is stopped on a full disk panics

**How it showed.** `internal/store` failed by chance with "pebble: fatal commit error: context canceled: no space left on device". A real node did the same at SIGTERM.

**Cause.** A write that waited for room gave up when the node was stopped. Pebble treats any failed write to its log as fatal.

**Fix.** The write tries once more. If there is still no room it never returns: `watchfs.Watch.Abandon` lets the calls in progress finish, blocks all later ones and frees
Pebble's lock, and `Run` returns nil. To the disk that is a crash, which the node already outlives. The mesh and the Raft replicas now stop with the node's context, so an abandoned node says nothing more.

**Cost.** Every call to the disk takes a read lock and a short mutex twice. Not measured.

**Test.** `TestANodeStopsQuietlyWhileAWriteWaitsForRoom`, with room again and without; the node then starts again and has everything. It panics on 3e6ac60.

**Rejected, by reading.** Pretending that the write succeeded would let Pebble delete the log that a pretended table replaces. Returning from `Fatalf` makes `Commit` report success.

**Attempt to break it.** A second look filled the disk at a random write of a start or of a rejoining, and stopped the node up to 3 s later, 36 times. It never panicked, and always came back whole. Nothing was changed.

**A fault of the fix.** Its test failed once in CI with "address already in use": `Run` returned as soon as the disk was abandoned, which could be before its servers had closed.
It now waits for them. No test forces that order.
A second look found no hang or race, by reading and in 12 runs of the test: a disk is abandoned only after the node's context has ended, which closes each server, and `Serve` waits for neither the disk nor a handler.
By reading, the `tar` that a parallel test starts could hold a port for a moment too, so it now runs before the parallel tests.
