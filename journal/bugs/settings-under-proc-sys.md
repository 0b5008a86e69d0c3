# A restore reset `/proc/sys`, and can repeat a directory's names

**Settings.** A program in an actor opened every file under `/proc/sys` for writing. Only 16 opened: it has no right to its network's. One does nothing, and `ns_last_pid` was saved. Twelve are limits and defaults of IPC, of which six were saved, and only if a queue or semaphore existed.
Each cut now reads the twelve, and keeps those that differ from a new namespace's in a field of their own. A restore sets them after it has made the objects.

The other two are read-only now, as all of them are in a container. Setting `shm_rmid_forced` in a restore would destroy each unattached segment, whose creator is gone by then. `pid_max` can be read only from inside, and is the host's on older kernels.
`TestScenes/settings` checks all 14.

**Directories: open.** The names that a half-read system directory has yet to give are saved. On a host with another order they are not the end of its list, and a position can only name an end. So names repeat, and none is skipped. These were only reasoned about:

| Remedy | Obstacle |
|---|---|
| Whiteouts for the names already given, during the first read, whose list the overlay keeps | They need the directory's copy and disk space, which a restore may not, and other readers share that list. |
| A lowest layer with placeholders in the old order, which the overlay follows | It must exist before the mount, and changes the layers from which inode numbers are made. It is the next thing to try. |
| Serve the descriptor through FUSE | `openat` and `fstat` on it must still reach the real directory. |

`TestKnownAHalfReadSystemDirectoryRepeatsNames` shows it.
