# A sandbox's tmpfs left its actor unsaved

A tester copied `/usr/include` into bubblewrap's `/tmp`, and every checkpoint was refused while that sandbox lived. So were those with a file under a later mount, or on a detached one.

## Many files

Each file over 16 KiB, and each beyond 16 MiB of small ones, was an object of shared memory: a space, a descriptor during the cut, and a watch. There may be 2,048. Small files went into the state, and so were read in every pause.

| Option | Outcome |
|---|---|
| Open the objects one at a time, and drop the limit | Reasoned only. Each file would still take a space, 4 KiB of hashes, and one of the watches that all actors of a host share |
| Bind a directory of the volume in place of a tmpfs | Reasoned only. No cost in the pause, but no `size=`, a full disk would fail the mount, and somebody must delete the directory when its last mount goes. Codex makes 20 for each command |
| A fanotify mark on each tmpfs | Reasoned only. The worker would have to read events as fast as a tenant makes them |
| **One space for all files, with a watch on each directory** | Built (`shmem/archive.go`). Only up to 1,024 files over 1 MiB are still objects |

A file is at rest if it has one link, no writer and the same change time, and its directory's one-shot watch for `IN_CLOSE_WRITE` still exists. Time stamps alone will not do: a write through a mapping that was read first changes none.
The story `quiet` changes a file in five such ways. Files are staged before the pause, and a restore keeps their hashes, so the next cut writes only what has changed.

My first version named a watch by the pass that had made it. Reading it again showed that one pass can meet a directory through two mounts, and would then miss a write between the two.

| Best pause of 21, ms | Before, by the manual | After, at a load of 38 |
|---|---|---|
| 1,000 small files | 22 | 9 |
| 8,000 | 109 | 52 |
| `/usr/include`: 8,900 files, 132 MB | refused | 67; the restore takes 1 s |

What was left is the walk through the kernel's entries, 6 µs each, of which a profile gave 70% to three BPF calls. Three binaries took turns on 4 busy cores, three times each:

| Best pause of 21, ms | As above | Attributes in the inode's query | And read ahead in parallel |
|---|---|---|---|
| 8,000 files in one directory | 50 to 57 | 44 to 53 | 30 to 37 |
| `/usr/include` | 60 to 77 | 53 to 59 | 31 to 36 |

So a pause still passes 100 ms at about 25,000 files, and the state holds each name. To do better, a cut must keep the last one's tree and skip the directories whose watch stands. That watch would then have to cover names, attributes and times of access.

On a local cluster, a sandbox kept copying and checking that tree through three moves, a failover, a suspension and a fork, beside a covered tmpfs and a thread in its own namespaces. All came back right.

## Covered files

The worker needs a descriptor to read a file. A file handle would give one on any mount, but a tmpfs finds only inodes whose handle has been asked for. In a copy of the namespace that the worker makes, every mount is locked (both by reading).
So a fork of init enters the namespace and its owner, copies it, and unmounts the covers in the copy. That happens only for a mount with covered content. A detached tree is reached by `..` from the directory that holds it. If only plain files hold it, no program can reach the others.

Writing that test showed a loss that nobody had reported: a file whose first name could not be reached came back **empty**, though a second link still could be. Each name is tried now.

**Tests:** `TestATmpfsWithManyFilesIsSaved`, and `covered` and `detached` of `TestMounts`, which were all refused before; `quiet`.

## Two more refusals

**A half-read directory of a tmpfs** was refused until its reader went on, which a walk that works at each name may not do for hours. A restore keeps the order of names, so the cut now notes the next one, as for a system directory (`listed`).

**A deleted file of a system directory** is what an upgrade of a package leaves in a running sandbox. An overlay has no file handles, by which the others get back on their mount. It is now opened through a detached bind of itself with that mount's flags (`upgraded`). The next cut saves that as a copy, like any deleted root of a mount.
