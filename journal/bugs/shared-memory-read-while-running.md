# Reading shared memory beside the running actor gave wrong bytes, killed it and lifted its limit

Found by a model as tester.

**How it showed.**
- A System V segment came back from a move with the bytes of a sandbox's segment of the same id and size.
- A program near its limit that mapped and unmapped shared memory was killed within seconds under routine checkpoints.
- Pages came back into the holes that a program had punched in a memfd, outside its cgroup: it held 221 MiB under a limit of 128.
- A sandbox's `umount` of its tmpfs failed with `EBUSY`.

**Cause.** The pass ahead of the pause mapped each object in the worker, and kept the mapping until the cut's end. The pause reused it by a key that does not tell IPC namespaces apart.
It kept a freed object charged to the actor, and a read through it filled a hole that was newer than the listing. Its walk through a tmpfs kept the mount busy.

**Fix.** No object is mapped, and none is open while the actor runs. The pass finds objects by their links in `/proc`, and walks each tmpfs and reads with `pread` in stops of 20 ms (`shmem/ahead.go`). The pause closes its descriptors before it ends, and trusts the pass only for the same inode.
Both kinds of stop include the sleepers that a packet or a near timeout could wake.

Raising the limit while one object is open was only reasoned about. The actor could spend that room, and a full tmpfs would still answer `ENOSPC`.

**Cost,** not measured. From 2 MiB of shared memory the actor stands still for two thirds of the pass. Hashing copies each page once more, in the pause too.

**What is left.** A thread whose sleep has over 120 ms to go is not stopped, so it can free an object in a stop that lasts longer. By reading, a child that the worker forks during a stop keeps what was open then, until it executes its program.

**Tests.** `TestSegmentsOfOneIDKeepTheirOwnBytes`, `TestSharedMemoryThatIsFreedDuringACutTakesNoRoom`, `TestCutsFillNoHole` and `TestCutsKeepNoTmpfsBusy`.
