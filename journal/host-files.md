# Host files: name them by content, carry them only where they differ

An actor runs the host's libraries, and hosts are replaced every week. A private mapping shows the file
wherever the actor has not written, so another build under the same path would corrupt it silently.

## Decision

In the pause a cut only takes an `O_PATH` handle on each host file that is open or mapped. Afterwards it
names the file by SHA-256. The node remembers hashes by path, inode, size and both times, so each build is
read once for each worker start. It reads the host's own copy, which the actor's file watchers cannot see.
Only when the host no longer has that build does it keep a copy, read through the handle.

A restore hashes what the target has at the path. If that differs or is missing, it fetches the saved
build to `HASH/PATH` in the node's cache and opens it through a detached, read-only mount of `HASH`. So:

- `/proc/PID/maps`, `exe` and `fd` show the old path, and nothing of the worker's directories;
- programs that start later get the new host's build, as after an upgrade in place;
- the next cut knows the file by its inode in the cache, also after a worker restart.

A working directory or watched file that the target lacks comes back as a removed directory.

A file that is not readable by everyone is never saved by content. `O_PATH` needs no permission, so an
actor could otherwise have a secret of the host's put into its snapshot.

## Options, all only reasoned about

- **Refuse a target that differs.** After a fleet upgrade there would be no target.
- **Write the saved build into the actor's overlay.** New programs would then load the old `libc` with
  the new loader, and the actor would never get the host's fixes.
- **Keep the handle until the upload.** It pins the overlay, and through it the volume. The upload
  reads the host's path instead and checks the hash. An upgrade in between fails that one checkpoint,
  and the next cut keeps a copy.
- **Compare sizes and times.** Equal builds have different times on different hosts.

## Limits

Kept builds are not evicted; they go with the node. A host file that is rewritten in place, and not
replaced, changes under the running actor as it would under any program.

`TestHostFileIsCarried` takes one actor through hosts with a newer build, none, and the old one again.
