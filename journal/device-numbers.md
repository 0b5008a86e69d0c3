# Device and inode numbers that stay

## Problem

Programs know a file by `st_dev` and `st_ino`. At 5cecbc3 the overlays on `/usr`, `/etc` and `/opt` got new anonymous devices at
each restore and numbered their directories afresh, and a fork got another loop device. With a database under `/opt`, SQLite took a second
connection for another file, both held the process's one POSIX lock, and a committed row was lost. `find` and `rm -r` aborted, `tail -F` repeated,
and the loader mapped a library twice.

The new move rebuilds an actor while its source exists, and a local cluster's workers share a kernel. So the best design would let two copies
on one kernel show the same numbers.

## Options

| Option | Outcome |
|---|---|
| Rewrite the result of `stat` in a BPF program at the system call's exit | It would have made forks right too. The test kernel refused to load the program (`EPERM`), and a locked-down host would as well. Not pursued. |
| Answer `stat` from a seccomp listener | Only reasoned about: a round trip for each call, path lookup in another process, and every `stat` stalls while the worker restarts. |
| A FUSE file system with a block device's number over the overlays | Only reasoned about: passthrough would be a third stacked file system, and the kernel allows two. |
| Put the host's directories in the volume, as an image | Only reasoned about: gigabytes to store for each build of a host, and actors would never get its fixes. |
| Reach a high anonymous number by filling all below it at each restore | Measured: 17 µs for each tmpfs, or 5 µs for each layer of an overlay. A range wide enough for 75 actors costs over 60 ms a restore, one at a time. |
| **Keep those numbers filled, in a pool** | Chosen. |

No kernel gives two superblocks one number, so two copies on a kernel cannot be had.

## The pool

The kernel hands out the lowest free anonymous number. A mount namespace that a machine's workers share holds an empty tmpfs for every free number
below 15,360. An overlay gets its number by dropping that tmpfs and mounting at once. Stet's other mounts take a shared lock, so that none
gets in between, and first plug what has come free. A sandbox's end returns its numbers under the lock.

The first version passed after a move and failed after a death. The likely cause was other software on the same machine, which mounted under the
numbers while the lease ran out. Workers now watch one another, and plug a killed one's numbers within milliseconds. Later one restore lost the number of `/etc` while many ran at once: the file system that covers
`/proc/PID/stat` had been added without the lock, and two of those were found inside the range. Every new kind of mount needs `devnum.Guard`.

## Keeping actors apart

An actor has four numbers side by side, one of 2,048 slots. At first they were drawn at random, so another actor of a full worker had them at 4% of restores.

| Option | Verdict |
|---|---|
| A slot for every actor of the fleet | 600,000 plugs on each machine: ten seconds to make, and still a matter of who hands them out |
| One overlay for all system directories | A quarter of the clashes |
| The worker refuses, and another is tried | With two workers there is no other, and a standby's work is wasted |
| Workers report numbers, and the controller hands out free ones | Exact also for forks, but two more fields in the protocol and a write for each start |
| **The slot follows from the ID; the controller draws IDs, and placement knows** | Chosen. Nothing new is sent or stored, and the volume's number follows too |

The controller draws IDs until one falls into a slot that is no fuller than the average. So up to 2,048 actors all differ. Beyond that a slot has one actor in 2,048, which leaves 96% of full workers free, and
placement takes one of the others only if no sound worker is left. A move to such a worker by name is refused.

A fork keeps its parent's numbers where they are free, and otherwise takes its own slot. Placement counts it for both, and so spreads a family before it doubles up.
If its own slot is taken too, as by another cluster on the machine, an actor gets one of 512 spare sets, and never another's slot.

## Inode numbers

With `xino=on` an overlay shows its own device for everything, and the inode number of the layer in which a file began. Nested overlays overflow
those bits unless the inner one has a single file system. So the masks moved to the outer overlay, and the inner one's second layer is for data only.

That move broke Linux 6.18, which names a mapped host file by the inner overlay. A start had learnt that overlay's mount by mapping a probe among the masks, which were no longer in it. Tests on 7.3 could
not show this, and on 6.18 the links `/bin` and `/lib` hid it until a cut caught `/etc/ld.so.cache` mapped: that generation could not be restored. The inner overlay is now known by its device, with no probe.

A fixed device makes a new danger. On a host with other inode numbers, a library can have the number of another that the loader has mapped,
and is then never loaded. So if any host file that the actor holds has another number, empty layers shift the high bits of all the host's.

## When the numbers are taken

| By | What happens |
|---|---|
| The source of a move, on one kernel | The target rehearses under other numbers, and rebuilds when the source has gone. |
| Anything else: a fork's parent, a cut-off copy, another actor | The actor gets others, unless it holds a POSIX lock or an open SQLite database there. Then the start fails by name, and is tried elsewhere. |

At first a failover ended any cut-off copy on the same kernel. That hid the fence from every local test of a partition, cost seconds when the copy's worker was paused, and once
let a stalled rebuild end its own successor. Now only a start that was refused ends a copy, and only one of a lower epoch.

## What is left

- A family of forks that is larger than the cluster must share machines, and so must actors that the release before created, whose IDs were not drawn for their slots.
- A killed worker's sandboxes free their numbers outside the lock. A mount that is under way just then, Stet's or other software's, can take one, and a successor on the same kernel then gets another.
  The likeliest taker was a new sandbox's `/proc`, whose process cannot plug numbers first; it now looks at what it got, and mounts again.
  A local failover under load lost the number of `/opt` once, before the last mount was guarded. Holding each overlay in the pool until its number is plugged would close this, but pins dead volumes.
- A host file that the actor has changed gets its copy's inode number, as it does whenever the kernel forgets it. Keeping the old one takes a file handle of the
  lower layer, and so a capability that would let the inner overlay read the host's secrets. One that is open [now keeps it in another way](bugs/fidelity-2-changed-host-file.md).
- `/dev`, `/proc`, `/sys` and `/run/stet` get new devices. Each would take another number from the pool, and make clashes likelier.

## A position in a directory

An overlay's position is an index into a list that it made at the first read, or a hash of the host's file system. After a restore it led elsewhere, and names were skipped and repeated.
A cut now saves the names still to come, from the kernel's list or the host's directory, and a restore seeks to the first of them. Reading them through the actor's own description was only
reasoned about: a worker killed in between would lose its place. A host whose file system orders the directory differently skips no name, but can repeat some.

## A queue taken for a stopped holder

`TestKinds/numbers` failed now and then in the full suite, and in 10 of 20 runs with four copies of the test at once.

- **Wrong guess:** a lower number came free outside the lock, and the mount took it. Checking each mount and redoing it
  left 11 of 16 runs failing, and 8 of 12 once the redo unmounted first. The check stays, since the kernel allows that race.
- **Cause:** watching the lock's directory showed its mark for a stopped holder, with no holder stopped. `flock` lets
  overlapping shared holders keep an exclusive one out, so after 2 s the waiter went on without the lock, and so did everyone else.
- **First fix:** each new holder touched the directory, and a waiter gave up only if nobody did. Then one stopped shared holder kept every start on a machine waiting, since other shared ones came and went.
- **Fix:** a waiter first locks a second file in the same way, so no shared holder passes an exclusive waiter. Only exclusive holders touch the directory.

The test went on failing, in 4 of 80 runs on a busy machine with Linux 6.18. Logging each number that was missed showed three more causes.

- On 6.18 no sandbox freed its numbers under the lock. We held the volume by the sandbox's root, and locked mounts stay attached to that. It is now held by `/dev/shm`.
- On 7.3, 2 of 117 had not freed them at the last close, and one did a millisecond later. A child that has just executed its program may still be closing its copies. A sandbox's end now keeps the lock until its numbers are plugged, for up to 50 ms ([now a second](bugs/inventory-A3-lost-device-numbers.md)).
- Tests drew IDs at random, so another test's actor took the slot between two sandboxes. They now reserve slots, as a controller does.

The second file changed nothing in a burst: 75 starts on 8 cores took 0.88 to 0.96 s before, and 0.88 to 0.94 s after (`BenchmarkStart`, three alternating runs).

## Grace periods under the lock

With eight local clusters on one busy 32-core machine, a start took up to 10 s. Sampling showed the lock held alone for 80% of the time, mostly in `synchronize_rcu_expedited`:
closing the probe that finds the lowest free number waits for one, and so does the end of each overlay. The probe is now closed in the background, and an actor's overlays end side by side.

| 75 starts at once on 8 cores, three alternating runs (s) | Before | After |
|---|---|---|
| Idle | 1.18, 1.25, 1.26 | 1.10, 1.12, 1.18 |
| With 16 busy loops | 1.66, 2.00, 1.71 | 1.93, 1.86, 1.37 |

That is `BenchmarkStart/75`. The gain is about 8% on an idle machine, and within the noise on a busy one and on two cores. We had expected more, and did not time the 32-core machine again.

## Forks with open databases

A second copy of a template with SQLite open was refused on each machine. We went through the options again for just those forks.

| Option | Outcome |
|---|---|
| A seccomp listener for `stat` | Not built. A filter chain can have one listener, and the actor's has one. A signal would fail `fstat` with `EINTR`, as it does `socket` there, and calls would stall while the worker restarts. |
| Replace the C library's `stat` | Not built. A stripped static program has no symbol for it. |
| A FUSE file over the database | Not built. It needs the very number that is taken. |
| Run under the new number | Run: 8 of 10 forks went wrong, and in 7 the counter differed from the commits made. |
| **Give the process the new number** | Chosen: 80 of 80 were right. |

Each of those forks was from a fresh cut of three threads that open connections and increment one row. SQLite's `unixFileId` is two words, device and inode, as is the start of a `struct stat`.
The restore searches the private memory of the processes that hold a database for that aligned pair, and changes the device there and in registers. Nothing is left to run afterwards, and the next cut has the new number like any other.

We thought of changing only a pair that a `unixFile` points at. But a thread that is cut inside an open has it on its stack, or in a record that nothing points at yet. The price is that a program's own copy of the pair changes too; one that has hashed it would notice.
Java hashes such pairs for its own locks, so other POSIX locks are still refused. A database that is still empty was never recognised before, and now is. One that is encrypted is known only by its journal.

Forks of one ancestor leave what they fetch in one directory, and one of them fetches each range. With a hundred copies of a template that holds 20 MiB of random bytes, that worker's caches took 45 MB, the template's own copy included. Each copy still has its own memory and its own blocks on the worker's disk.

`BenchmarkAHundredCopies` at 52a11e4e, three runs on a quiet machine with 32 cores, from each request until that copy's first answer:

| Asked for at once | Median (ms) | Worst (ms) |
|---|---|---|
| 1 | 279, 191, 175 | 339, 240, 206 |
| 10 | 295, 273, 281 | 495, 342, 372 |
| 100 | 2,421, 2,095, 2,277 | 2,627, 2,387, 2,534 |

So a worker starts about 40 a second, and a burst of a hundred misses the aim of one second. We did not profile it. The lock on device numbers, which took 0.9 s for 75 starts above, and the turns at the parent's head are the first suspects.

### Attempt to break it, by a model that had not written it

**A database in a sandbox's tmpfs broke at any restore,** also at a plain move. Under `bwrap --tmpfs /tmp` a second connection wrote beside an open transaction: one database then gave `disk I/O error`, and one in WAL mode took both writers.
Such a tmpfs gets a new device each time, and the search ran before it existed. A cut now saves its number, and the search follows its filling. The inode's number is changed too, since a tmpfs that has used up 262,144 does not keep that.
To keep a tmpfs's number would take a place in the pool for each of Codex's 20 mounts a command, and was only reasoned about. `TestADatabaseInATmpfsKeepsItsConnectionsApart` failed before.

**An idle encrypted database** was not recognised, so by reading it ran under the new number unchanged. Now any file that is open for reading and writing and has whole pages of 512 bytes is suspected, and changed likewise. That costs such a fork its load on demand, and for a file in a tmpfs it costs every restore that. Deleted files, as most temporary ones are, do not count. The test only scrambles the header; SQLCipher was not run.
A suspicion no longer refuses a start: an empty lock file had cost the failover from a paused worker an epoch.

**Held:** better-sqlite3 12.11 with three writing threads and 200 MiB of buffers, through a chain of ten forks of forks, with exact counters in both journal modes. Databases in `/app`, `/etc`, `/run` and `/dev/shm`, held by four preforked processes, through three forks that never touched them, a move, a failover and an import. Those in a sandbox's bind mounts, through a fork and a move.

**Left open then:** a program's own copy of the pair changed, which [is fixed](bugs/fork-changed-a-programs-memory.md), and a tmpfs's other users saw a new device. By reading, a cut between the two stores that make a pair also misses it; that is one or two instructions of an open. That search has since gone. `TestADatabaseIsRenumberedAtEachInstructionOfItsLookup`, run for 700 instructions in each of its three cases, found every such cut renumbered or refused.

## A sandbox's tmpfs

It had the lowest free number, which on another worker nearly always belongs to some actor's `/proc` or `/dev`.

| Option | Outcome |
|---|---|
| Places in each actor's slot | Only reasoned about. Codex has 20 for a command, so 41,000 more plugs. |
| Numbers only for those that matter | Only reasoned about. When one is mounted, nothing shows that. |
| **Draw each from 4,096 more plugs** | Chosen. A restore takes the same plug if it is there. |
| Refuse a locked file under another number, as on the volume | Not built. Nothing holds these numbers while a sandbox ends, so on one machine a stranger's mount would leave the actor stuck. Each worker turns it away once instead. |

A draw holds the lock only shared, since tenants cause it, and tries four times. A restore holds it alone, for one mount at a time.
By arithmetic, a tmpfs finds its number taken on 9% of workers that have 375 such mounts, and on 37% of those with 1,500. A fork beside its parent always does, which stays a known issue.

The cost was measured only on four cores of an overloaded machine, in two alternating runs. Of 30 commands in bubblewrap with 19 such mounts, the quickest took 72 and 73 ms before, and 125 and 111 after; the medians were 128 and 109, then 223 and 140.
The median of five restores of its processes was 82 and 74 ms before, and 110 and 66 after.

On that machine `TestASandboxsTmpfsKeepsItsDeviceNumber` kept the number in 40 of 52 moves and resumptions, and an event told of each loss. Dozens of workers ran there whose pool ended below these numbers, so their mounts took any that came free. We take that for the cause, and did not run it alone.

### Attempt to break it, by a model that had not written it

It kept the number in 34 of 40 moves and resumptions, beside other clusters. Two of the six lost numbers were still in use when we looked: by the `/proc` and the `/dev/mqueue` of other clusters' actors. The other four were in no process's mounts.
So the cause is that a tmpfs ends under no lock and with no pin, unlike an overlay, and its number is the machine's lowest free one until the next refill. We did not find out which release those two workers ran. By reading, this one can do it too: a new sandbox mounts some time after its worker's refill, and an IPC namespace is made under no lock. A move to another machine has no such race.

None of those 40 restores failed, nor did 20 forks with locked databases in a tmpfs. Forty mounts at once each got a drawn number, and a remount kept its files. A draw cannot take an overlay's number, as the ranges are apart.
By reading, one actor can hold all 4,096, as it may have 8,192 mounts. Its neighbours' then get ordinary numbers, as before this change.

In four alternating runs of 20 commands on an overloaded machine, the quickest with 19 mounts took 79 to 97 ms before and 113 to 134 ms after, which is under 2 ms for each mount. With one mount they took 18 to 22 ms, and then 20 to 44.
