# Writes that take no page fault

## Problem

A parent that filled its child's memory with `process_vm_writev` found 35 stale blocks after two moves. The call pins pages, which takes the
write fault, and copies later. A round that protects and stages a page in between keeps the old bytes, and the page looks clean for ever.
We had met this for direct reads, and had answered only that case: a process with an `O_DIRECT` descriptor was stopped between protecting and copying.

## Every way

From Linux 6.12.124: all callers of `get_user_pages*`, `pin_user_pages*` and `iov_iter_get_pages*` or `extract_pages` outside device drivers, which an actor
cannot open, and what else changes a page.

| Path | Writes? | Lasts | Answer |
|---|---|---|---|
| `process_vm_writev` (`mm/process_vm_access.c`) | yes | the call, which may wait for its source | the stop |
| `/proc/PID/mem`, `PTRACE_POKE*` (`__access_remote_vm`) | yes | the call | the stop |
| Direct reads (`fs/iomap/direct-io.c`, `block/bio.c`) | yes | the call, unless it is asynchronous | the stop |
| Native AIO; io_uring's rings and buffers | yes | beyond the call | `ENOSYS` |
| Kernel TLS, decrypting into the reader's pages (`tls_sw.c`) | yes | the call | the stop; such a socket is refused by name |
| `execve`, writing the new stack (`fs/exec.c`) | yes | the call | a new address space is untracked |
| `vmsplice` into a pipe; `MSG_ZEROCOPY` | only reads | until the bytes are read | A cut saves the bytes as they are then. Later writes to the buffer no longer reach the pipe after a restore |
| `vmsplice` out of a pipe, futexes, rseq, robust lists, `clear_child_tid` | yes | | ordinary user accesses, which fault |
| TCP zero-copy receive | maps the socket's pages, read-only | the mapping | a mapped socket is refused by name |
| `AF_XDP`, RDS, packet rings; perf and BPF buffers; `user_events`; shadow stacks | yes | beyond the call | the sandbox has no such socket, call or file |
| `/dev/fuse`, NFS, Ceph, 9p | yes | | no such device or mount |
| uprobes | replace a page of code | | only the host's root can set one |
| Discards, `MADV_FREE`, truncation under a private mapping | empty the page | | the pause looks for holes |
| KSM, huge page collapse, migration, swap | keep the content | | nothing |
| Any write to shared memory | yes | | found by hashing, whoever wrote |
| A pinned page of a shared file mapping | yes | the call | the kernel dirties it again as it lets go, [sometimes late](#a-direct-read-into-a-mapped-file) |

## Options

| Option | Verdict |
|---|---|
| Deny `process_vm_writev` | Debuggers and MPI use it, and `/proc/PID/mem` would remain |
| Look for the means, as for `O_DIRECT` | A descriptor can be closed while its read goes on, and a call has no descriptor |
| Read the kernel's "has ever pinned" bit (`MMF_HAS_PINNED`), and take the address space's lock for `/proc/PID/mem` | No stop for most actors, but it rests on one bit and one lock that are no interface |
| **Stop the whole tree between protecting and copying** | Built. It rests only on the table's third column |

The stop is cheap because few cuts need it. A change of up to 8 MiB is protected and left for the pause, which is its stop.
Larger ones take one stop for each 128 MiB. With that stop taken out, the story `foreign_writes` failed in its first run.

## A direct read into a mapped file

A direct read dirties its pages before it begins. If writeback cleans one meanwhile, `bio_check_pages_dirty` leaves it to a work item to dirty it again,
and the read returns first. A flush in that moment misses the new bytes, as the program's own `fsync` would. Our flushes ahead of a pause are just such writeback.

A whole actor did not show it in 240 moves, since stopping takes longer than the work item. A test that cuts the volume right after the read did: 2 of 160 restored
files had old bytes, at a load of 65 on 32 cores. Looking for any block that only the next cut has, 10 of 12 runs failed within 150 rounds.

| Option | Verdict |
|---|---|
| Refuse `O_DIRECT` | Databases and `dd` ask for it, and not all fall back |
| Have ext4 serve direct reads from the cache | It does so only with a data journal, verity or encryption |
| Write all mapped pages again | Their whole size at each cut, and the mapping may be gone |
| Wait until no page is pinned | The counters are the machine's, and the worker's own reads of memory pin pages |
| **Queue a work item behind it on each processor, and wait for those** | Built. Reading `/proc/sys/vm/stat_refresh` does that. It narrows the gap |

The wait took 5 ms at the median at a load of 100. So it is made before the pause, only if the device has both served a read and taken a write, and again in the pause only after
another read. It is no proof: ours can pass a work item that sleeps on a page's lock, and the kernel has no call that waits for that one item.

The test then did fail: once in 16 full runs, and in 14 of 102 with eight copies at once. Waiting on every cut left 1 of 35 failing, and waiting twice 3 of 48. A cut now repeats the wait and the flush until two flushes in a row
find nothing, which left 2 of 77. **So the gap is not closed.** The work item is one for the whole machine, and we suspect that it sleeps on another volume's page. The block server sees both the read and the write that overlap, and could tell for certain; that is untried. It was [closed later](bugs/known-1-direct-read.md).

## Kernels

The stable kernels' change logs list these faults of the tracking. We read Debian's, up to 6.12.124.

| Fixed in | Fault | For us |
|---|---|---|
| 6.9 (6.8.10) | A scan took a page for protected, and lost dirty bits | Wrong bytes. No probe can see a race, so a worker wants 6.12, the next release with long-term support |
| 6.12.11 | `mremap` kept protection in an untracked mapping | We unprotect whatever we register |
| 6.12.37 | The huge zero page was not reported as zero | Zeros are saved |
| 6.12.57 | A zero page from a split huge page lost its protection | It counts as empty |
| 6.12.105 | Holes were not reported as written | We find holes by their absence |

Guard regions came in 6.13, and `PAGEMAP_SCAN` shows them from 6.15. In between they look like swapped pages that cannot be read, so a probe refuses those kernels.
Denying the advice would have made every actor portable, but it takes from glibc what it gains by them. Instead a generation that has one needs a kernel that has them.
