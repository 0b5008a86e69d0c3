# Images lie under the volume, as blocks

## The problem

An image must be kept in the store, shared by many actors, usable on a cold worker before it has all arrived, and as fast and as faithful as the actor's own files.

## Options

Only the last was built. The others were reasoned about.

| Option | For | Against |
|---|---|---|
| A read-only volume for each node, with an overlay for each top-level directory, as for the host's files | Actors share page cache. | A rename from `/tmp` to `/app` gives `EXDEV`, which Docker's users never see. The engine would save private images' files by content under `hostfiles/`, which all tenants share and nothing collects. |
| The same, with one overlay at `/` | One mount | Every file would take the engine's overlay paths, its least faithful. One of them refused every checkpoint during `apt-get install` (below). |
| Each actor is a fork of the image | No new stored form | Every actor needs a pin in one head, and a restore loads the whole image into each actor's volume. |
| The volume's absent blocks show the image's | One ext4 file system, no new case in the engine, and fetching on demand as it is | No shared page cache |

The last needed three things. The image's file system is grown with `resize2fs` before the first mount; growing it while mounted needs `CAP_SYS_RESOURCE`.
A block that is discarded is saved as zeros, because ext4 also discards in order to zero. And the background load leaves out the image's blocks, of which the node keeps one compressed copy.

Layers are applied by `moby/go-archive` in a chroot, and `mke2fs -d` makes the file system. Unpacking straight into a volume would save a copy, but its size is not known beforehand.

## Measurements

A local cluster on a shared 32-core machine at a load of 30 to 110, so differences of a fifth are noise. The image is Debian with Go, Node and gcc's libraries: 932 MiB in 34,000 files, stored in 348 MiB.

| | Runs |
|---|---|
| Import from a layout | 12.1, 14.4, 13.0, 12.5 s (`tar -xzf` of its layers: 7.9, 6.4 s) |
| `run` on a worker that has none of it | 437, 403, 421 ms |
| `run` on one that has it | 252, 322, 396 ms (on the host's files: 117, 128, 144) |
| Restore on a worker that has none of it | 205, 166, 172 ms |

| Median of 3, ms | untar Go's source | git add | grep | write 256 MiB | rm |
|---|---|---|---|---|---|
| native | 514 | 3,187 | 178 | 247 | 763 |
| on the host's files | 543 | 3,032 | 188 | 237 | 589 |
| on the image | 464 | 2,675 | 201 | 243 | 603 |

The miss is the first read of the image's own files: 2.0 s for 11,478 of them, against 0.92 s natively with a cold cache and 0.13 s for either once cached.
I guessed that fetching and decompressing were the cause. They are not: with every block local and only the page cache dropped it still took 2.0 s, about 175 µs a file
through the loop device and FUSE. Reading ahead by directory might hide that, but watchers would see opens that no program made. It was not tried.

## Older nodes

The first release ignores `Spec.Image` on a worker, and drops unknown fields when it rewrites a head. So a head carries its spec's level as its version, which that release refuses to read,
and placement skips workers of a lower level. A made-up processor feature would have been less code, but a move asks the target for all of the source's features, so no actor could have gone from a new worker to an old one.

## Found on the way

On the host's files, no checkpoint worked while apt ran dpkg: apt keeps `status` open, and dpkg links it to `status-old` and replaces it. An overlay hides the inode number of
such a file, so the sandbox now looks for its other name in the same directory.

On one other machine the first read of an image's 11,478 files took 8.3 s, where it usually takes 2.5 to 2.8.

## Images and copies on version 2

Three runs each on version 2, timed around the `stet` command. The image has 1.1 GiB in 21,000 files, and is stored in 399 MiB.

| Seconds | | For comparison |
|---|---|---|
| `image add` of an OCI layout | 14 to 18 | `tar -xzf` alone: 9.0 |
| `run` on a worker that has none of the image | 0.46 to 0.56 | |
| `run` on one that has it | 0.33 to 0.42 | Without an image: 0.13 |
| First read of 11,478 of its files; the target is 1.2 times native | **2.5 to 2.8** | Native and uncached: 1.4 to 1.5 |
| `cp` of 50,000 files of 1 KB, in | 1.7 to 2.6 | Two local tars: 1.8 to 2.0 |
| The same, out | 2.4 to 3.2 | |
