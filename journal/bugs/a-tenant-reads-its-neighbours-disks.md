# A tenant reads its neighbours' ids and writes

**Found by** a model that read the manual's promises about tenants.

**How it showed.** `/sys/block/loop*/loop/backing_file` named each actor on the host, and `stat` beside it counted what that one wrote.

**Cause.** Block devices belong to no namespace, and each volume is a loop device.

**Fix.** Every start and restore covers these with empty stand-ins: `diskstats`, `partitions` and `fs/ext4` in `/proc`, and the block, `bdi` and ext4 directories in `/sys`. A sandbox cannot mount a sysfs, and its copies of the covers are locked. It can mount a proc, so each volume's directory in `/proc/fs/ext4`, which tells of the blocks in use, is also closed to all but the host's root. That mode holds in every proc.

An older actor that holds such a file is restored as on a host that lacks it. Programs with those files open, plain and under two kinds of bubblewrap, were suspended without the covers and resumed with them, moved, and taken back again. An actor that runs through its worker's upgrade gets the covers at its next move.

**Cost.** Ten more mounts in each actor. `lsblk` and `iostat` list nothing.

**Left.** A proc that a sandbox mounts has `diskstats` and `partitions`: each volume's size and counts, under a number that is a 19-bit hash of its actor's id, with no id or name.

| Way to close that | Why not |
|---|---|
| A cover, as for the boot id | The worker's mounts in a sandbox are not locked, so its root takes them off, or binds the proc without them |
| `iostats=0` on the loop devices | A cut relies on the device's count of reads (`volume/redirty.go`) |
| `chmod` of the two files | It changes them for the whole host |
| `subset=pid` | Programs need `meminfo`, `cpuinfo` and `sys` |

Untried: build the proc and its covers in a namespace of the worker's, have a copy into another user namespace lock them, and move that tree into the sandbox.

**Tests.** `TestAnActorSeesNoBlockDevice` fails without the fix. `sandbox-reads-diskstats.sh` shows what is left.

## Attempt to break it

`lsblk`, `df`, `findmnt`, `vmstat`, `top`, `lscpu`, `find /sys`, Java, Node and psutil's partitions and usage all work under the covers.

`psutil.disk_io_counters()` gave `None`, so a program that read its `read_bytes` crashed where it had worked. psutil adds up the lines of `diskstats` whose device is in `/sys/block`.
Both now have one idle `ram0` of size 0, which `lsblk` passes over. The actor's own volume would be truer, but its number and counts change at a restore.

`TestKernelFilesThatAreGone` failed on the new mode of `/proc/fs/ext4/loopN`, since the engine's tests have no covers. It now opens that directory of its own neighbour.
