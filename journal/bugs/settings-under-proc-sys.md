# A restore reset `/proc/sys`, and repeated a directory's names

**Settings.** A program in an actor opened every file under `/proc/sys` for writing. Only 16 opened: it has no right to its network's. One does nothing, and `ns_last_pid` was saved. Twelve are limits and defaults of IPC, of which six were saved, and only if a queue or semaphore existed.
Each cut now reads the twelve, and keeps those that differ from a new namespace's in a field of their own. A restore sets them after it has made the objects.

The other two are read-only now, as all of them are in a container. Setting `shm_rmid_forced` in a restore would destroy each unattached segment, whose creator is gone by then. `pid_max` can be read only from inside, and is the host's on older kernels.
`TestScenes/settings` checks all 14.

**Directories.** The names that a half-read system directory has yet to give are saved. On a host with another order they are not the end of its list, and a position can only name an end. So names repeated, and none was skipped. These were only reasoned about:

| Remedy | Obstacle |
|---|---|
| Whiteouts for the names already given, during the first read, whose list the overlay keeps | They need the directory's copy and disk space, which a restore may not, and other readers share that list. |
| A lowest layer with placeholders in the old order, which the overlay follows | It must exist before the mount, and changes the layers from which inode numbers are made. This is the fix, below. |
| Serve the descriptor through FUSE | `openat` and `fstat` on it must still reach the real directory. |

## A layer that only gives the order

A model that had not written the above took up the second remedy. Neither obstacle holds. The saved state is read before the sandbox is made, and inode numbers count file systems, not layers, so a directory on the mask's tmpfs changes none.
The layer lies under the host's files and has a whiteout for each name, which hides nothing there. Names are sorted by how many readers have yet to give them, so that several readers of one directory each find their rest at the end.
A directory on the way to it would move to the front of its parent's list. So a parent that is half read too, as under `find`, gets its whole order as well. The order of a tmpfs differs between kernels, and is probed.

**Cost.** A restore reads each half-read system directory once more. Only if the host's order does not suit does it make the layer. The directories in it then have a link count of 1, as after any change in them.

**Left,** by reading: a directory that the actor has renamed is not found under its new name on the host, so it has the old behaviour. Two readers whose lists had different orders cannot both be suited. Neither skips a name.

**Test.** `TestAHalfReadSystemDirectoryGivesExactlyTheRestInAnotherOrder` shuffles the rests of four readers, restores twice, and compares names, types and inode numbers. It replaces the known test, and fails without the layer. No second host was used.

**A fault of this fix,** which `TestKinds/system_directory` found. Names that the mask hides looked like given ones, so `/etc` got the layer on its own host. And ext4 lists `..` anywhere, while the layer lists it first, so a rest that had it began at the start.
Hidden names no longer count. Where the layer is used, a `.` or `..` that was still to come is left out.

## Renamed directories

By a model that had not written the above. A test showed two faults where the reading had found one. The cut saved no names for an unchanged directory below a renamed one, as it looked for it under the actor's path on the host. So that one could also skip names.
And the restore's layer lay under the new name, while the overlay follows its redirect to the old one. Both now ask the upper layer for the host's name, which the cut does only if the plain path leads elsewhere.
`TestARenamedSystemDirectoryGivesExactlyTheRestInAnotherOrder` failed before. Its first form renamed into a directory whose rest it shuffled, and so had the actor's own names given before the host's, which no overlay does.

Two readers with different orders need the host to have rewritten that directory between their first reads, on a file system that does not order by hash. By reading, names may then repeat, and none is skipped. The manual says so.

## Through a sandbox's proc

A proc that a program mounts has none of the actor's covers, so `shm_rmid_forced` and `pid_max` could be written again. The first is worse than a reset: a cut attaches each segment, and with that setting its detach would destroy one that nobody else has attached (by reading).
An inner `pid_max` of 1,000 failed each mount of a proc, whose helper takes pid 32,767. Any setting of an inner IPC namespace left the actor unsaved.

| Option | Outcome |
|---|---|
| Cover them in each new proc | Reasoned only. The sandbox could unmount the covers, and locked ones would keep a sandbox inside it from mounting a proc |
| Save them | Reasoned only. Each cut would have to switch `shm_rmid_forced` off and on, and helpers would need pids under any limit |
| **A `BPF_CGROUP_SYSCTL` program on the actor's cgroup** | Built (`broker/settings.go`). It judges the name, through any mount, and lasts as long as the cgroup. One program serves all actors |

Such writes now answer `EPERM`, much as in a container. My first version refused reads too, as the hook sees both; my own test passed, and `TestScenes/settings` of the IPC suite did not.
The story `settings` of `TestProcesses` failed before, and now also reads.
