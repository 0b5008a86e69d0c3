# Sandboxes inside an actor

With its defaults Codex failed every command, because bubblewrap could not make a namespace. So did sandbox-runtime and Chromium's sandbox.
[The manual](../docs/fidelity.md#sandboxes-inside-an-actor) says what works now. All runs were on Linux 7.3; the names of older kernels' fields are from memory, and were not run.

## What the programs do

Bubblewrap 0.12, Codex and Chromium were traced with `strace`. For sandbox-runtime I read its source and the strings of its helper.

| Program | What matters |
|---|---|
| Bubblewrap | One `clone` with up to seven namespaces, cgroup among them. Two netlink requests for loopback. Only the old `mount`, aimed at `/proc/self/fd/N`. Two `pivot_root`. Without `--new-session` its processes are in a group that they cannot name |
| Codex | Two runs of bubblewrap for each command, with about 20 new file systems. Some are covered by later mounts |
| sandbox-runtime | Mounts the files of listening sockets. Makes a second user, pid and mount namespace inside, in which all of bubblewrap's mounts, with its proc, are locked |
| Chromium | No mounts. Two user namespaces, the pid and network namespace owned by the outer one. A pid namespace for each renderer. Its root is `/proc/PID/fdinfo` of a dead process |

## Keeping the rest of the kernel closed

A filter cannot read a file system's name or a netlink message, and a program has every capability in a user namespace of its own.

| Option | Outcome |
|---|---|
| A BPF security module on the actor's cgroup | The best fit, but this machine refuses to load one (`EPERM`), so it was dropped. Not every distribution enables it either |
| Read the argument at a seccomp notification, and let the call go on | Reasoned only: another thread can change it in between |
| Stop the whole tree for each mount | Reasoned only: 20 pauses for each of Codex's commands |
| A process of the worker's enters the sandbox | Reasoned only: the host's root would stand in a tenant's pid namespace |
| **A fork of init makes the call from the worker's copy** | Chosen. It takes the caller's namespaces, root, ids and capabilities, so the kernel's own checks apply. It takes a high pid by `set_tid`, which leaves the programs' next pid alone |

Netlink can be written with `write`, so no filter can catch the messages. A socket speaks to the namespace that it was made in, though. A sandbox gets one from
a second loopback-only namespace, which the actor's user namespace owns. The worker answers bubblewrap's two requests, which a filter can tell by their sizes.
The price is that **every** actor's `socket(AF_NETLINK)` passes the worker: a thread can have only one listener, so a filter for sandboxes alone cannot be added later.
`ip link set lo up` uses `sendmsg`, and is refused.

The kernel lets a user namespace mount a proc only if it has one with nothing on it, and the actor's has covers. One more proc therefore lies under a locked mount in `/.stet`.

## Restoring

**When a process enters its user namespace.** My first plan was last of all, so that no other part of the restore would change. That cannot work: `setns` refuses a process with
threads, and the init of a pid namespace is born in that namespace's owner. So processes enter while the tree is built, each as late as it can (`task/route.go`). Init then opens
their files, and a helper in each pid namespace sets `ns_last_pid`, since `set_tid` takes a capability at every level. The same routes are computed at each cut, which refuses a family that has none.

**Files** keep their path in the actor's own namespace, plus the mount. During a restore each new file system is mounted under `/.stet/N` too. So host files, deleted files,
socket files, FIFOs, terminals and watches use the code that they had. Opening mapped files through the actor's mounts would have been simpler, but `/proc/self/exe` would then lead to a writable file.

**Locks on mounts** show nowhere but in the kernel's memory, and no call sets them. Each group is built with only its locked flags, copied into a namespace of another owner, and bound from there (`mounts/assemble.go`).
A proc needs its pid namespace, which needs a process, which may need files. So mounts are made when a file is first asked for, as far as they can be.

**Landlock's** place among the credentials depends on the modules that were booted. A thread restricts itself and looks for the result; if it does not read back exactly, Landlock stays unavailable.

## What went wrong

| Found by | Fault |
|---|---|
| Random families | The moves of a process with threads were planned and never made. It came back in the **actor's** user namespace with every capability. All my own tests, and the three real programs, had passed: their threaded processes were born inside. A restore now checks each process's namespaces |
| Random families | A group from outside was taken to belong to a pid namespace. It belongs to each process that enters |
| Bubblewrap, restored at random instants | An open `mountinfo` keeps the root that its process had at the `open`. It came back empty, and bubblewrap's remount failed |
| Codex | Making a whole bind read-only, for mounts that only the new host has, also changed the hidden proc |
| Codex, at its 19th move | Bubblewrap holds a detached directory for an instant. That was refused for good, where a retry passes |
| CRIU's `thread-bomb` | One check still took a new thread of an inner pid namespace for a stranger's, so stops timed out. I first blamed the machine's load |
| CRIU's `remap_dead_pid` | An entry of a reaped process does not always show as deleted. The checkpoint could not be restored |
| The suite of descriptors | Carried host files lie on a detached mount, and were taken for a sandbox's |
| A test of debuggers, once in three runs | The worker now takes each call at once, to see whether it must wait. One that it had taken when it ended was never answered, and no pause could interrupt the child of a `vfork`. The next worker finds such calls in the kernel's memory |
| The test of an upgrade | Workers offered sandboxes from the start. An older controller takes an actor to need all that its worker offers, so none could move to an older worker |
| The tests of connections | A relayed socket lies in the worker's own network namespace, and was taken for a sandbox's. Moves failed. I had not run that suite before landing |
| Reading each place where a restore replaces a file | The stand-in for a directory that the new host lacks had a parent outside the sandbox. Binding a socket again removed a mount that masked its file. Limits under `/proc/sys/user` were lost |
| Reading | An inotify instance for each actor would have used up root's 128 |

## Runs

| Run | Outcome |
|---|---|
| Codex, sandbox-runtime, Chromium: 40 moves and 20 deaths each | All stayed confined. Pauses at p99 were 183, 233 and 228 ms, with two clusters on 3 cores. Side by side, Chromium's were 175 ms without its sandbox and 177 with it |
| 80 random families | 472 restores, none wrong. 168 cuts were refused for want of an order of forks |
| CRIU's 292 in bubblewrap | 279 passed at first, and four more when run again after fixes or alone. Six do not start, one wants `no_new_privs` off, and `session02` and `poll` are as outside |
| 42 of CRIU's for mounts and namespaces | 24 pass, 3 are refused by name, and 14 do not start, mostly for a remount, propagation or a second user. `pid00` fails for the last reason |
| Costs under load, best and median | `socket(AF_NETLINK)` takes 18 and 46 µs, against 5 on the host. Bubblewrap starts in 60 and 161 ms, against 24 and 59 |

## The pause

Best of 21 cuts of an idle actor, on 3 cores at a load of about 50 (`BenchmarkPause`). Medians were up to three times as long.

| | ms |
|---|---|
| Sandboxes denied; allowed and none made | 0.72; 0.82 |
| One of bubblewrap's | 2.5 |
| 256 MiB in its tmpfs, hashed in every pause as a memfd is | 29.9 |
| The same, staged ahead and known to be at rest | 3.7 |
| 1,000 small files; 8,000 | 22; 109 |

A time stamp does not show a write through a mapping. But any write needs a description that is open for writing, so a file rests while `i_writecount` is 0 and a one-shot watch for `IN_CLOSE_WRITE` still exists.
**Small files cost 14 µs each in every pause, so some thousands break the promise.** A watch on each would take too many of root's. Backing a tmpfs with a directory of the volume, now that the worker makes
those mounts, would remove the cost and the limits; it was not tried. A process in a pid namespace gets no twin, because that namespace's init would adopt it.

After [the work on many files](bugs/many-files-in-a-tmpfs.md), on 4 busy cores of an AMD EPYC:

| An idle actor with | Best pause of 21, ms |
|---|---|
| Sandboxes denied | 0.5 |
| No sandbox | 0.6 |
| One of bubblewrap's | 1.9 |
| That, and 256 MiB at rest in a real tmpfs | 3.8 |
| That sandbox with 1,000 small files in a real tmpfs | 7 |
| The same with 8,000 | 33 |
| The same with a copy of `/usr/include`: 8,900 files, 132 MB | 33 |

## Attempt to break it, by a model that had not written it

I ran 54 one-line uses of `unshare`, `mount`, bubblewrap and other tools as actors, and saved and moved each.

| What broke | Cause | Now |
|---|---|---|
| `unshare --net=FILE` **crashed the worker** at every cut, 19 times until I removed the actor | A namespace file's directory entry is its own parent, and the way up a tmpfs had no bound | It comes back as an empty file. A refusal would leave the actor unsaved, and without `setns` the file has no use. The way up is bounded too, as a very deep bind took memory by the square of its depth |
| After a worker's restart, a **plain** program's netlink socket could be a decoy's. Found by reading; the test met it in both runs | Calls that the last worker had taken were all served as a sandbox's | They are sorted like new ones |
| A remount with `noexec` under a running program, or `nodev` under an open device, gave confirmed generations that **no worker could restore** | A restore sets a mount's flags before it opens files | The cut is refused by name. Setting flags last would not work for locked ones, and would let other mappings of that mount become code (reasoned only) |
| An actor that started right after `stet up` could make no sandbox until its next move. I met it by accident | A worker learnt the cluster's version only at its next renewal, and nobody kept it on disk | A start tells the version, and workers keep it. By reading, one worker that stayed down after a restart of all nodes would also have held up every actor with a sandbox |

**Checkpoints that failed with "new inotify watches had to be found".** The search and its rule are older than sandboxes. I first suspected long searches, but Chromium's took 4 to 56 ms, and I did not see the failure myself.
The first cut after each restore has to search. A search earned another burst only within a checkpoint's first five, whatever those had gone to, so a checkpoint that was already late gave up just when it had what it needed.
The story `policy/testdata/late_search` shows that, and it fits the reported 12 to 23 s on a starved host. Only bursts that searched count now.

**What held.** Five kinds of sandbox each tried 59 commands against read-only and locked mounts, other file systems, `nft`, `tc`, `ip`, `nsenter` and limits. None got more than its actor, and `--outbound` bound a sandbox like its actor. Their answers, ids, capabilities and mount flags were
the same after a move, a worker's restart, a failover, a fork and a suspension. `sandboxes: deny` closed namespaces and Landlock, also for an actor that moved there, and an actor with a sandbox was kept off that worker.
A loop of `getaddrinfo` never failed through all that, and waited 5 s at most.

**Open,** with tests: a fresh proc has none of the actor's read-only covers; and with a timer at 100 Hz, 4 of 1,000 calls of Python's `if_nameindex` failed with `EINTR` in a plain actor. Both follow from the design above.
An inner network's 49 settings under `/proc/sys/net/netfilter` are writable, though no rule can be made. The refusal that ordinary work meets first is that of 2,048 large files in a tmpfs: a copy of `/usr/include` passed it.
Once, 11 s after a failover, Chromium answered "Unable to capture screenshot". Others report that as a passing fault of its own; I did not show that this was one.

## A library that changed its mount

`TestOnlyAWorkerThatAllowsSandboxesRestoresOne` failed in 18 of 72 runs: after the sandbox had ended, a cut still needed one. The first guess, a sandbox's init that ends late, had already added a wait to the test, and was not the cause.
The cut had one process, a `sleep` outside the sandbox, and that mapped libc through the sandbox's `/usr`. A cut names each mapped file once, by the kernel's mount and entry. For an overlay's file those are the layer's, whichever mount the program used.
So the first process to be read decided the mount for all, inside the sandbox or not. While an actor has namespaces of its own, mapped files are now named once for each open file. Then 72 of 72 runs passed.
What that adds to a sandboxed actor's pause is not measured.

## Later

[Many or covered files in a tmpfs](bugs/many-files-in-a-tmpfs.md), [threads and late namespaces](bugs/threads-and-namespaces.md) and [settings through a fresh proc](bugs/settings-under-proc-sys.md#through-a-sandboxs-proc) have since been fixed. [The netlink socket](bugs/a-signal-fails-a-netlink-socket.md) has not.

## Real tools again, by another model that had not written it

Codex, sandbox-runtime and Chromium each went through 40 moves and 20 deaths in the suite of programs, side by side on 4 shared cores at a load of about 150. All stayed confined, and none of 1,347 checkpoints failed. Pauses at p99 were 97, 123 and 123 ms, so that run does not show the promised 100.

- [A database in a tmpfs](device-numbers.md#attempt-to-break-it-by-a-model-that-had-not-written-it) broke at every restore, and is mended.
- Inside bubblewrap, Java, Go, `nproc` and Node's `constrainedMemory` found the actor's limits, also after an update and a restart. `free` and `os.totalmem` gave the host's, as the manual says.
- The filter refused `pid_max`, `shmmax` and `shm_rmid_forced`. Reads, a network's settings and `bwrap --disable-userns` worked.
- A Jupyter server's kernel kept its history and its lock through three forks of forks and a failover. Python's `grpcio` got trailers, errors and 3 MB through the gateway, and a stream in both directions. None of 200 calls went wrong around a move and a restart of the worker.
- A tmpfs of 40,000 files under renames was whole after a move and a failover; its pauses took 230 to 280 ms. Three threads, each with its own network, host name and database in a tmpfs, kept them through a move, a fork and failovers.

## A third time, on starved cores

Three runs of the suite with `-moves -pressure 0`, on four cores of a machine whose load was 130 to 500. In the first two, two other clusters shared those cores, and each run was stopped once two programs had failed.

| Run | Outcome |
|---|---|
| 1 and 2 | One of Chromium's moves [went back to its source](bugs/a-slow-source-sends-a-move-back.md) in each. That is fixed |
| 1 | sandbox-runtime said "socat not installed", 3 s after a move. By its source it gives `which` one second, so starvation or the move's blackout is the likely cause |
| 2 | Codex failed the command that a move had met, with "cannot establish app-server socket mount isolation". The command did not run |
| 3, with the fix, and mostly alone | Each went through 20 moves and 10 deaths, and stayed confined. None of 1,611 checkpoints failed. Pauses at p99 were 90, 121 and 130 ms, so two miss the promised 100 |

**Codex's failure is open.** By its source it reads a directory's `mnt_id`, and then wants that id in `mountinfo`. The kernel numbers mounts for the whole machine, so a restore between the two readings breaks it.
I did not see where the cut fell; `test/known/sandboxes/mounts-get-other-ids.sh` shows the mechanism.

### An attempt to keep mounts' ids

`mnt_alloc_id` gives the lowest free id of the machine, and no call chooses one. A plain actor had 31 mounts, and a small sandbox of bubblewrap's 39 more. The trials were small programs apart from the engine, each run once, at a load of about 170 with other clusters on the machine.

| Option | Outcome |
|---|---|
| A pool, as for [device numbers](device-numbers.md#the-pool) | 600 detached binds held ids, at 16 µs each. Closing one and binding until no lower id was free gave the wanted id in only 66 of 200 tries, in 1.4 ms at the median and 407 ms at worst. Any other bind or new mount namespace on the machine can take it, and Stet has no lock on those. A namespace's copy also takes all its ids in one call, and a fork on its parent's machine could never have them |
| Try a cut again while an `fdinfo` or `mountinfo` is open | A loop of Codex's two readings in an actor was stopped 1,500 times. 1,333 stops fell between the id and the table's end, and 1,324 of those showed such a file. So it would make this failure about a hundred times rarer. It misses the rest, and any program that keeps an id. Programs that poll `mountinfo` hold it for good, so the retries would need a bound |
| Leave `mnt_id` out of `fdinfo` | Reasoned only. A copy of Codex's check then goes by the device. But every process's `fdinfo` would need a cover, and `statx` and `name_to_handle_at` give the id too |
| Show ids of the actor's own | Reasoned only. It is the one whole fix: the worker would serve `mountinfo` and `fdinfo` in every proc, and answer those two calls, `statmount` and `listmount`. That is a round trip for each `statx`, which stalls while the worker restarts |

The second [has since been built](bugs/mounts-get-other-ids.md).
