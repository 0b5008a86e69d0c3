# Queues that can only be read by emptying them

A cut must not change what the actor sees, even if the worker is killed halfway. A pipe can be copied with
`tee`. Inotify instances and terminals have no such call. Figures are from Linux 7.3 on a shared 32-core
machine with a load average of 50 to 120.

## Inotify: read the kernel's list, and repeat the events

**First try: wait for an empty queue.** A cut was retried for 500 ms and then went ahead, with
`IN_Q_OVERFLOW` for the restored actor. The guess was that a watcher that keeps reading is usually caught with
nothing queued. It was wrong: a test that creates a file and reads its event in a loop lost events within five
moves. Two of CRIU's `zdtm` tests, which leave events unread, failed too.

**Now.** A BPF program that is attached to nothing copies kernel memory when the worker calls it. With
offsets from the kernel's BTF the worker follows the instance's list, and checks the total against `FIONREAD`.
That takes 1.2 ms for 100 events, and changes nothing.

A restore makes each event happen again on a scratch tmpfs, under a watch with the event's descriptor.
Removing that watch would queue `IN_IGNORED`, but a full queue drops it. So the restore floods the queue,
reads one event of the flood for each that it adds, and reads the rest at the end. That takes about 105 ms for
100 events, and nothing when there are none. A property test compares both halves with a plain `read`.

Cookies get new values, an event of two kinds becomes two, and an overflow moves to the front.

The first try remains for a host without BTF, or one that is locked down. There a cut waits up to 2 s, and
not again while the queue only grows.

**Only reasoned about.** Reading the live queue and refilling it the same way: a worker's death would let
the actor read the flood. A second instance with the same watches: it misses what came before it.

## Terminals: take and put back, in another process

In canonical mode not even `FIONREAD` shows the line being typed. So the worker passes the terminal to a
keeper process, one for each worker, which empties both queues and refills them whether or not the worker
lives. `TIOCSTI` does the refilling, since it takes effect at once, with no echo or translation.

| Terminal | Time in the pause |
|---|---|
| canonical, empty | 0.2 ms |
| one line of output | 0.3 ms |
| output full | 9 ms |

These are from `BenchmarkPeek` at a load average near 200.

**What failed.** Past 4,095 bytes output waits in buffers, and the kernel limits the buffers, not the bytes.
The first refill usually fitted, but in a run on two cores 3,361 bytes did not. The likely cause was a buffer
that had been read and was still counted. The refill now uses the tightest packing that the kernel allows,
and a property test tops the queue up between cuts.

**Full input that looked small.** The first guess was that `FIONREAD` after a poll tells whether input is full.
But a poll waits for the kernel's worker only while nothing can be read, and `FIONREAD` leaves out the line being typed
and end-of-file keys. Such input was taken, and the refill dropped the end-of-file keys of the lines that did not fit:
4,523 bytes read as 4,055, in the live terminal too. On two cores of a loaded machine the property test failed in 33 of 60 runs,
4 times with this loss.

A cut now reads the kernel's memory until nothing waits behind the line discipline, or the discipline has said that it has no room.
A copy counts only if the port's lock is free afterwards and the read position has not moved. Input is taken only if nothing waits behind it.
The test then passed 60 of 60 runs on one or two cores. It adds about 0.1 ms for each terminal that is canonical or holds something.

Without BTF there is no such view. Lines that were taken and do not fit go back as the keys that make them, and are echoed again.
Refusing every terminal with unread input there was only reasoned about: typing ahead would stop all checkpoints.

**What is left.**

- If the worker dies while the keeper works, the actor [sleeps for a second](shielding-errands.md), which must be enough.
- Full input (4 KiB, or 2 KiB of finished lines) is not taken, because the first read has the kernel edit and echo what waits behind it.
  The BPF reader copies the line discipline's ring and those buffers instead. Without BTF, or with the output suspended, cuts wait by name.
  So they do for an unread packet-mode status.
- Input to a terminal whose slave has never been opened was at first not saved, since opening the slave would make the master
  see a hang-up afterwards. [It is saved now](bugs/inventory-a9-unopened-slave.md).
