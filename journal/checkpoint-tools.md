# Checkpoint tools, and ways to track dirty pages

Stet must save a running tree every few seconds, with pauses under 100 ms, on hosts that may be virtual machines
themselves. No existing tool does that, so the engine is our own. It tracks private pages with asynchronous
userfaultfd write protection, and shared objects by hashing them.

The tools are compared from their documentation. None of them was run for this page; the CRIU pauses were measured
for the design.

## Tools

| Tool | Saves | Increments | While it saves | Restore | Why not for us |
|---|---|---|---|---|---|
| CRIU 4.2 [1] | a Linux process tree, from outside | `pre-dump`, on soft-dirty bits | the tree is frozen for the final dump: 233 to 758 ms on our workloads, 99 ms of it apart from memory | eager, or on demand from a `lazy-pages` daemon | The pause. Its manual also calls `--leave-running` dangerous, because files are the caller's to snapshot |
| DMTCP [2] | programs started under `dmtcp_launch`, without privilege | none described | a signal stops each thread, and the program may see `EINTR`; "typically less than one second" without gzip | from an image that includes the libraries | The program must run under its launcher and wrappers, and sees the checkpoints |
| gVisor [3] | a container, with its user-space kernel | none described | the container stops; `--leave-running` restores it at once | can start before memory has loaded | Each checkpoint is whole, and every system call goes through another kernel |
| Firecracker [4] | a microVM's memory and devices; disks are the user's | diff snapshots, from KVM's dirty log [5] | the machine is paused while pages are written | maps the memory file, so pages load on demand | It needs KVM, and the pause grows with the dirty set |

What we took from them:

- From CRIU: most facts about reading and rebuilding kernel state, and its test suite as an outside judge.
- From DMTCP: carry the libraries that a program has mapped, so that an upgraded host can restore it.
- From gVisor: check CPU features before a restore, and reset outside connections at once.
- From Firecracker: copies of one snapshot must not repeat random numbers. We do not save `MAP_DROPPABLE` memory,
  where the C library keeps that state.

## Ways to track dirty pages

| Way | Cost of a first write | Problem | Tried |
|---|---|---|---|
| `mprotect` and `SIGSEGV` | a signal | the program sees it, and system calls into a protected page fail | no |
| Soft-dirty bits [6] | a fault in the kernel | an optional kernel feature; clearing covers the whole process and is a separate step from reading, so it needs a stop; a new or grown mapping counts as wholly dirty | no |
| userfaultfd, synchronous [7] | a round trip to the worker | a slow worker stalls the actor | no |
| **userfaultfd, asynchronous, with `PAGEMAP_SCAN`** [8] | 0.85 µs | Linux 6.7; sees one page table only | **private memory** |
| KVM's dirty log [5] | in the hypervisor | needs a virtual machine for each actor | no |
| **Hashing every page** | none | each cut reads all of it | **shared memory** |

The rows not tried were only reasoned about. The fault's cost is from one run on a shared 32-core virtual machine.
`PAGEMAP_SCAN` reports and protects in one step [8], which is what lets us copy while the actor runs.

Write protection misses `pwrite` and hole punching on a memfd, and a child that writes shared memory and exits.
Hashing misses nothing. [holding-a-cut.md](holding-a-cut.md) has the costs of both.

## Sources

1. `Documentation/criu.txt` and `criu/mem.c` in github.com/checkpoint-restore/criu, at 2cf8f13.
2. `QUICK-START.md` in github.com/dmtcp/dmtcp, at 21be991.
3. `g3doc/user_guide/checkpoint_restore.md` in github.com/google/gvisor, at 05dd0c3.
4. `docs/snapshotting/snapshot-support.md` in github.com/firecracker-microvm/firecracker, at 0151dbc, which predates diff snapshots.
5. Firecracker's commit 5bf4f93, "Make diff snapshots transactional".
6. `Documentation/admin-guide/mm/soft-dirty.rst` in Linux.
7. `Documentation/admin-guide/mm/userfaultfd.rst` in Linux.
8. The manual page `PAGEMAP_SCAN(2const)`, and Linux's commit d61ea1c, "userfaultfd: UFFD_FEATURE_WP_ASYNC".
