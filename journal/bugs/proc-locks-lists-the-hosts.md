# `/proc/locks` lists the host's OFD locks

**Open:** `TestKnownProcLocksListsTheHostsOFDLocks`. **Found by** a model as tester, in a sandbox. The actor's own `/proc` shows them too.

**Cause.** The kernel hides the locks of processes outside a proc's pid namespace. An OFD lock has no process. Its line has a device, an inode number and a range, and no name or content.

**Tried,** in new user, mount and pid namespaces outside the engine: a bind over the file, as the worker could add to each proc that it mounts. `lslocks` then missed the program's own lock, and a plain `umount` took the cover off.
A cover that is locked and filtered would take a FUSE file for each pid namespace, and a restore of such mounts. That was not built.
The only option that hides the file there is `subset=pid`, which also takes `/proc/sys` and `/proc/cpuinfo`.
