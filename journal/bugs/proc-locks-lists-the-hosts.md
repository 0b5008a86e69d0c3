# `/proc/locks` lists the host's OFD locks

**Open:** `TestKnownProcLocksListsTheHostsOFDLocks`. **Found by** a model as tester, in a sandbox. The actor's own `/proc` shows them too.

**Cause.** The kernel hides the locks of processes outside a proc's pid namespace. An OFD lock has no process. Its line has a device, an inode number and a range, and no name or content.

**No fix was built.** A cover on the actor's file would also hide its own locks from `lslocks`, and any program can mount a fresh proc. The only option that hides the file there is `subset=pid`, which also takes `/proc/sys` and `/proc/cpuinfo`.
