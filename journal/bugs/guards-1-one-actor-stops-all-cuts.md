# guards-1: one actor stops every checkpoint and start on its worker

**Showed** as a new actor that did not start, and a neighbour with 50 s unsaved, beside a program that waited in `splice` to its output or a command with a `PATH` of 100,000 entries.

**Cause.** A waiting `splice` holds its pipe's mutex, so the worker's read slept inside the stream gate. The cut waited for the gate, or for the tracing token, while it held the worker's lock on forks. The next fork queued for that lock, and all cuts behind it.

**Fix.**
- The lock on forks is taken after the token and the gate, just before the first thread is interrupted. A stop of over 50 ms gives it back, and takes it again when the tree has stopped.
- The wait for the gate ends with its context or after 10 s. After 100 ms it stops the tree for a moment, which interrupts the `splice` and lets the read or write finish. Any use or close of a stream that lasts 100 ms does the same, and so does the tree's `Close`. So such a program is saved, and its output flows.
- An output is read only after `poll`, which takes no lock, has found something in it.
- Each directory of a `PATH` is tried once, and at most 2,048 of them.
- A cut that has been under way for 15 s shows in `last_error`.

**Cost.** One `poll` for each read. A read that a slow disk holds up for 200 ms stops its actor for up to 10 ms.

**Tests.** `internal/engine/stuck_test.go`. Without the interruption, the read past a `splice` hangs. With the lock taken before the stop, the fork waits.

**Attempt to break it.** Both cases pass again. A second look killed a worker during such a read, and its other actor failed over. Every way to read a pipe takes its lock, so the interrupter is now another process: the watchdog looks at its worker four times a second, and while that is dying it stops the actors' threads that wait in `splice` for 20 ms.
`TestAKilledWorkerEndsAlthoughItWaitsBehindASplice` fails without that. The script that showed it on a cluster passed once with the fix, and was removed. It does the same to a `sendfile` to a pipe, which holds that lock too and returns after its first bytes anyway (`TestAKilledWorkerEndsAlthoughItWaitsBehindASendfile`, which failed before). Other calls of `sendfile` are left alone, because a stop would shorten them.
A restore held the lock on forks while it looked up watched files. It now finds the volume by a thread's working directory, and holds the lock only to list a directory that the kernel has searched. That is from reading: in several attempts at a test the volume's background load always came first. Linking a deleted file by its handle still holds the lock.
A third look ran both tests of a killed worker 20 times. A `sendfile` that holds its pipe while it waits for a block is not interrupted, but the block server has its own remedy for a worker that cannot end; that is from reading.
