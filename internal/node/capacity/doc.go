package capacity

// These notes say how the worker's disk is shared as it fills. docs/thresholds.md has what an operator sees of that.
//
// A block server writes to the host's disk 2 MiB at a time. The host's cache keeps a volume's blocks while its actor misses its
// own cache or writes in bulk, and drops them after 10 s of calm.
//
// Volumes are sparse, and their sizes may add up to more than the worker's disk. Copies take up to 80% of the room that is
// spare, and none of a volume's share. They go in this order: unused images, caches, the packs of suspended and then of idle
// actors, mirrors, busy actors' packs and those that forks share, and last the cuts that the store lacks. An image in use stays, as does a cut that a
// takeover needs. Nodes with the same shared-disk count each other's volumes and copies, and a store node among them gives up
// history once less is spare than three times what it holds. That takes some seconds. The largest volume's writes fail with
// ENOSPC while a quarter of the room, at most 16 GiB, is left for smaller ones, beyond the reserve of such a store node.
// The actor's last_error and events say so, and it can still be saved and moved.
// Placement passes over a worker that lacks room for an actor's files. A resume or failover
// may use five sixths of that quarter, and otherwise waits. What an actor sets aside with fallocate counts against its own
// share. A write there, or over a file of its image, cannot be refused: once under half of that quarter is left, a volume may
// grow by half of the rest. Shortly before the largest volume is refused, volumes stop keeping the image blocks that they read.
// Once a third of that quarter is gone, a write to more than 8 MiB of the blocks that a checkpoint is uploading waits for it.
// After 2 s that checkpoint fails instead. The wait doubles with each such failure in a row, up to a minute. A volume keeps up
// to 128 MiB in the host's memory for which the disk has no room, and logs move to /run/stet-logs. So an actor on a full disk
// runs on, also through a restart of its worker, and is saved and moved. Beyond that a volume waits 20 s, and then its actor is
// restored. Logs leave a quarter of /run free, up to 1 GiB. Otherwise they move on to the worker's own memory, and a restart
// then restores their actor. Imports of images, and the volumes from which a stopped actor's files are read, get only the room
// that is left for further actors.
