# cut-10: each pause hashed all shared memory

**How it showed.** With 2.5 GiB on four processors the median pause was 102 ms here, and up to 164 ms on a busier machine.

**Cause.** Write protection belongs to one page table, so shared objects are compared by hashes: ahead of the pause, and again in it.

**Fix.** Protection cannot be trusted from cut to cut, but it can for the moments between those two (`memory/watch.go`). A brief stop registers every mapping of each large anonymous object and segment with a second userfaultfd,
which also reports forks, discards, moves and unmappings. Any of those, a changed list of mappings, or a recent `shmat` has the pause hash everything, as before. Otherwise it hashes only the pages that are no longer protected. The median is now 53 ms.

**Cost.** Two more brief stops in each cut of such an actor, a fault for each page that it writes, and page tables for all that is mapped. A fork in that time waits for the worker to read its event.

**What is left.** The pause still grows with the size in these cases:
- A memfd, which `write`, `fallocate` and a passing `mmap` can change. Its times do not tell, since write faults move them too.
- A program that keeps forking or ending processes that map the object: a child's page table ends with it.
- Over 96 processes, or page tables of over a sixteenth of the shared memory or a quarter of the room under the limit.

**Test.** `TestAWatchOnSharedMemoryMissesNoWrite` writes in twelve ways. With the three checks taken out, `forks`, `attaches` and `grows` lost writes. `shared-memory-pause.sh` passes.

**Attempt to break it.** A second look read the watch against the ways to change a mapping, `remap_file_pages` and `shmdt` among them, and against the rounds, which protect pages too. A third of the seeds of `family.c` in the generator
share 144 MiB, in calm times and among forks, attachments, discards and holes. No write was lost. `TestKnownAPauseHashesAllSharedMemory` shows what is left.

**Further options, only reasoned about.** inotify would tell of a memfd's `write` and `fallocate`, but nothing tells of a passing `mmap`, or of what a child wrote before it ended.
Idle page tracking follows a page through all mappings, but the kernel here lacks it, and it is a hint for reclaim that may miss an access. A missed write would make a cut wrong, so neither was built.

**A later attempt.** In `BenchmarkSharedPause` (2 GiB, four cores) a watched object paused for 39 ms and a memfd for 88. Of each, 24 ms were one thread that counted the object's pages. That is now shared among the processors,
and chunks with no suspect page are skipped (adc579db). In three runs in turn on a quiet machine with 32 cores, the watched object fell from 38 to 48 ms to 18 to 24, and the memfd from 65 to 71 to 44 to 53.

A memfd, and an object whose processes fork, are still hashed whole, at the speed of memory. Three more ways were reasoned about, and each can harm the actor or miss a write:
- Synchronous write protection reports a child's writes too, but some futex operations and `/proc/pid/mem` cannot wait for the worker, and would fail.
- The tracepoints of page faults do not see the kernel's own look-ups, as for a direct read.
- A stopped clone can keep a page table after its process has ended, but not after `munmap` or `shmdt`.
