# Files in sandboxes came back different, or not at all

**Found by** a model as tester.

| Showed as | Cause | Fix | `TestFiles/` |
|---|---|---|---|
| No restore, if a bound file larger than the free memory had been replaced | It was copied into a tmpfs | It stays on the volume, and gets a name for the length of the restore | `replaced_mount` |
| No restore of private pages over holes in a full tmpfs | Writing them filled the holes | The holes are punched again | `holes` |
| No restore of an open list of a zombie's mounts | It was opened after the process had ended | It is opened before | `zombies_mounts` |
| No restore of a mount whose path is over 4,095 bytes | It was opened in one call | It is opened in parts | `deep_mount` |
| `ENOSPC` in room from `fallocate` | Only memfds kept that | A file whose `fallocend` is set is searched for such pages | `reserved` |
| `ENOENT` from `linkat` of an `O_TMPFILE` file | It had had a name during the restore | Its content moves to a new such file, a MiB at a time | `linkable` |
| `.stet-0 (deleted)` in `/proc/PID/exe` | Another file had its name | The two swap names before it is deleted | `replaced` |
| A false `IN_DELETE` | Names were deleted after the watches were back | Watches come last of all | `watched` |
| `ECONNREFUSED` at a linked socket | Only its first name was known | The cut's list of the tmpfs gives all | `linked_socket` |
| A half-read listing lost a socket | Binding put it first | The later names are put in front of it again | `listed_socket` |

Each test failed without its fix.

**What went wrong.** The first form of the fix for `O_TMPFILE` lost data, as another model found within twenty minutes: a file whose last run was whole MiBs came back as zeros. It asked for data up to the largest offset, and the search took `ENXIO` from `SEEK_HOLE` at the file's end for "no more data". The test had only sizes that were not round; it now has those on both sides of a MiB.

**Cost.** A pause opens each file of a tmpfs on which `fallocate` was called. The first fix is written only at version 6; the other new fields are optional.

**Left.**

- Change times in a tmpfs. No call sets one, and a tmpfs has no device whose blocks could be edited. Only setting the host's clock would do. A script tried `utimensat`, `FICLONE`, `copy_file_range`, a time namespace and an overlay's copy-up: each gave the present time, or was refused.
- Mount ids. The kernel hands them out for the whole machine: the old kind lowest first, so another mount may hold the one that is wanted, and the new kind from a counter that never goes back.
- Places from `telldir` in a tmpfs [have since been fixed](places-in-a-tmpfs.md).
