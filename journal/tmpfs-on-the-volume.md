# A tmpfs on the volume

**Problem.** A restore makes a sandbox's tmpfs anew, so its files get new change times, and often [another device number](device-numbers.md#a-sandboxs-tmpfs). Every pause also [lists each file](bugs/many-files-in-a-tmpfs.md).
No call sets a change time, and no kernel gives two superblocks one number. The volume has none of these faults, and the worker already makes each such mount.

**Chosen.** The worker makes a directory under the volume's `/.stet/tmpfs`, and a helper with the caller's rights moves a bind of it into place. From then on it is an ordinary bind of the volume.

| An actor in bubblewrap with 50,000 files, cut every second, at a load of about 100; one run each | Real | On the volume |
|---|---|---|
| Making the files, s | 2.5 | 2.8 |
| Seconds of 10 in stalls of over 30 ms | 2.27 | 0 |
| Longest stall, ms | 239 | under 30 |
| A move, s | 8 | 1 |

Codex went through 3 deaths and 6 moves with it, and none of 19 checkpoints failed.

## What a program can notice

| Question | Answer |
|---|---|
| `size=`, `nr_inodes=` | They are limits, which a directory cannot keep. Such a mount stays real, as does one with an owner or a flag of the superblock |
| `statfs`, `mountinfo`, `find -xdev` | They show the volume, as for `/dev/shm` |
| `rename` and `link` across | `EXDEV`, since the mounts differ |
| A remount | A bind from the actor's namespace would have `nodev` and its times of access locked. So each is cloned from the worker's mount, and given the actor's ids anew |
| A full disk | Bubblewrap could not have started, not even for `rm`. Below 16 MiB the mount is real |
| Other programs | A directory that the actor's namespace shows would be open to each sandbox that binds `/`. This one lies under the cover of `/.stet`. A restore mounts it on the bench, and `Sandbox.Open` finds it through the worker's mount |
| A fork on its parent's machine | It has another device number, as for all the volume's files |

So the saving of a real tmpfs stays, and nothing could be deleted: stored generations need it too.

## Removal

The kernel tells nobody when the last mount of a directory ends. Only the last option was built.

| Option | Why not |
|---|---|
| Remove what a cut does not name | Safe, but a loop of commands fills the disk between two cuts, and an actor without routine cuts never frees anything |
| An overlay for each, whose end inotify reports | It has a device number of its own again |
| Hold one mount, and read the count on its map of ids | Exact, but a restart of the worker loses the hold |
| **Read the superblock's list of mounts** | It has the detached ones too, and needs no state. Two readings must agree |

The collector looks after each new mount, and twice a second while there are directories. It works between pauses, 256 names at a time.
Six loops of bubblewrap wrote 4.9 GB through a disk of 600 MiB in 30 s, beside moves. None failed, and at most 33 directories existed, of which 24 can be in use.

## What went wrong

| Found by | Fault |
|---|---|
| The first run | I took the actor's root for that of its file system, so no mount seemed to be in use, and live directories were removed. The collector now compares with the kernel's entry for an open descriptor |
| Debian's 6.12 under systemd | The worker's mount is shared there, so its clone was too, and `pivot_root` failed with `EINVAL`. The test machine has no shared mounts; `TestATmpfsIsPrivateOnAHostWhoseMountsAreShared` makes one |

That kernel keeps the list of mounts as a ring. Removal was tested there without a restore.

## Attempt to break it

No live file was removed. Each figure is from one or two runs on busy cores.

| Tried | Outcome |
|---|---|
| A tmpfs whose sandbox has ended, held only by a directory, an `O_PATH` descriptor, a working directory, a mapping, an executable, a deleted file or directory, an `O_TMPFILE`, a FIFO, a lock or a descriptor in flight; and a socket, a watch or a Landlock rule in one. Each went through three moves, a restart of the worker and a death | All were saved, and the held files stayed. `TestAMappingOrAMessageKeepsATmpfsThroughARestoreOnAFullVolume` keeps three of them |
| A namespace that only a descriptor holds | Its checkpoints are refused, as the manual says. The files stayed |
| To starve the collector: 20 live sandboxes beside six loops of bubblewrap, or 8 beside four tight loops of `unshare` | The disk never held more than 21 MiB, with commands that wrote 1 or 10 MiB each |
| 300 MiB in 19,000 files, removed just after a failover while the worker fetched at 10 Mbit/s | The first checkpoint took 10.6 s, and the next four 1 to 1.8 s. The actor's output stalled twice, for under 2 s |
| Real tmpfs mounts that the released version 6 had made: moves to and fro in a mixed cluster, a death, a fork, a resume and a rollback | Whole, and still real |
| SQLite in a fork beside its parent | Its connections stayed apart |
| Codex, sandbox-runtime and Chromium with its sandbox, through 3 deaths and 6 moves; six other programs in bubblewrap, through 2 and 4 | No checkpoint failed |

**What ordinary programs lose.** 1,000 commits of SQLite took 1.5 s, against 0.2 to 0.3 s in a real tmpfs, and writing 500 MiB took 0.8 s against 0.4 s. The default disk is four times the default memory, so there is more room than before.
A fork beside its parent is refused for a POSIX lock that is not SQLite's, as it is for one in the actor's own `/tmp`. With a real tmpfs that fork ran under another device number, which can lose writes. So the change stays.
