# Another node image hid an actor's files, or kept it from running

**Found by** a model as tester, with workers whose mount namespaces had other system directories.

**Showed** in three ways. After a move to a worker without `/opt`, the actor's `/opt` was empty, and what it wrote there was hidden on the next worker that had one.
An actor that held a host directory never ran again where that had become a link, a file or mode 750. And one whose `/` had mode 700 and another owner failed every start with "fill /dev: permission denied".

**Causes.**

- A start mounted an overlay for each of the host's directories, whatever upper layers the volume had.
- A stand-in was made only if `lstat` found nothing.
- `/dev` was filled through the actor's root with only `CAP_MKNOD`. The helpers that write id maps and limits walked through it too, from a nested user namespace.

**Fix.**

- The volume decides where there is an overlay, and the host only what lies under it (`host/sandbox/systemdirs.go`). A directory that the actor made itself is never covered. Files that an earlier release left on a mount point join the upper layer, unless the restored processes may hold them.
- An overlay fails a look-up that any layer refuses. So a closed host directory under one of the actor's gets a whiteout.
- A directory that the actor has written in, if only a `__pycache__`, covers a link that the new host has in its place, so that the tool was gone. The mask now has a directory there, with a link to each name behind the host's (`host/sandbox/clashes.go`). A redirect would not do: an overlay refuses two directories on one.
- A restore tries each use of a host directory with its flags, and makes a stand-in if one fails. That needs no new field, so earlier generations gain too.
- The same mistake was in sandboxes: a bind whose source or place had changed failed the restore, or was dropped, and so did a Landlock rule. See `engine/mounts/host.go`. A mount now records the type of its root, in an optional field.

**Rejected.** Moving an actor's own `/opt` into a new upper layer: its files would change their device, and deleted ones could not be found by their handles. A stand-in at the path of the host's new link or file: moving that aside copies it into the volume for good.

**Cost.** Each start reads those directories of the upper layers that the host has too, 32 at a time. A cut reads one more field for each mount of a sandbox.

**Left.** A host directory of mode 711 cannot be listed, so the actor's files in it are found only by name. Hiding it would take away the host's programs below it.

**Tests.** These failed without it: `TestOwnFilesShowWhateverBecomesOfASystemDirectory`, `TestANewSystemDirectoryCoversNoOwnFiles`, `TestFilesThatAnEarlierReleaseLeftUnderAnOverlayShow`, `TestStartsWithAnyModeOfTheRoot`, `TestAWrittenDirectoryShowsWhatIsBehindTheHostsNewLink`, and 22 of the 30 in `TestTheNextHostHasAnotherDirectory`.
