# A hung worker stops every start on its machine

**Seen.** In `TestPromisesHoldUnderFaults`, five actors of a failed worker stayed `starting` for three minutes. In the same minutes, two other clusters and a test of the engine waited in "start sandbox". All went on as the first cluster was removed.

**Cause.** A sandbox's start and end took one exclusive lock on `/run/stet-ids`, with no limit. A worker that is stopped or paused while it has that lock keeps it.
The story waited for the failover before it resumed the worker, and the failover waited for the lock. That is from reading: it is the only wait without a limit that all workers of a machine share, and no stack was taken.
It needs several workers on one machine, as in a local cluster. Version 4 has it too.

| Option | Verdict |
|---|---|
| Pass the holder after a while, as for device numbers | It can wake between its look at a dangling link and the removal, and remove another's claim. Two actors would then share their host ids. |
| Never remove links | The 6,400 ranges run out. |
| A lock for each range, which is only tried | Chosen. A link is made atomically, so only its removal needs the lock, and a range whose lock is held is passed over. |

The old lock is still taken, but shared, so that a worker of version 4 on the same machine claims nothing meanwhile. One of those that hangs can still hold up the others.

`TestAWorkerThatHangsWhileItFreesIDsHoldsUpNoOther` fails if that lock is exclusive, and `TestNoTwoSandboxesHaveTheSameIDs` without those of the ranges.

**Attempt to break it.** A second reader found no way for two sandboxes to get one range. A test had a worker's disk frozen in those same minutes, so that was suspected too.
By reading, such a worker holds up no other: the claims touch only `/run` and cgroups, a holder of the device numbers' lock is passed within seconds, and a volume picks its loop device by number.
`TestAWorkerWithAHungDiskLosesItsActorsUntilThatIsBack` passed five times of five while another cluster started and removed 192 actors. At a load of about 100, a start took 0.4 s at the median and 2.9 s at worst.
