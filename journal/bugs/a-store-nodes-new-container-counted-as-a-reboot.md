# A store node's new container counted as a reboot

Found by a model as tester. With one node down, a second's container was restarted, and the store served nothing until the first was back.

**Cause.** The anchor lay in the container's own layer, which each restart throws away.

**Fix** (`trust/mount.go`). Where anchors lie on an overlay or a tmpfs, the node also keeps one on its volume, and notes the number of the volume's directory in `/sys/fs`. The kernel makes that anew for each mounting, and ext4 and XFS cannot go back to a snapshot while mounted.
The next run waits for no absent member if that number and the boot are the same, the times of the mark and that anchor show no copying, and one of its last contacts serves.

| Not chosen | Why |
|---|---|
| The disk's sequence number | A snapshot can be merged into the same device. |
| The mounting alone | Two volumes that a recovery has written off would vouch for each other. |

A model as tester found that a second restart, before the node had caught up, still waited. A doubt that the mounting has settled is no longer saved (`TestAVolumeStaysMountedThroughTwoContainers`).

**Limits.** Other file systems, a volume that is mounted again, as for a new pod, and two containers that restart at once still need the lasting `/var/lib/stet-anchors`.
A copy in place that skips equal files and sets no times, from a backup of the same run, is seen only by the peers.

**Cost.** In such containers, one more unsynced write for each sync of the log.

**Tests.** `TestAVolumeThatHasStayedMountedNeedsOnlyOnePeer`, `TestEachMountingOfAVolumeHasItsOwnName`. The tester's script saw the store serve 1 s after the restart. XFS was not tried.
