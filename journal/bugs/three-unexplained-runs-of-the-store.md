# Three unexplained runs of the store

A model tried each again, with many nodes on five cores of a crowded machine. None showed a new fault.

| Seen once | Tried | Result |
|---|---|---|
| [255 of 151,200 heads could not be read](../many-machines.md) after a zone's loss | 18 nodes in one process; a zone's power was cut under 512 readers, who made one attempt each, as that checker did | 202 and 252 of 15,000 reads failed, most with 503. Every one was right when repeated, as the checker now does. Those are the refusals that the manual allows, and no loss. |
| [Not all of 48 nodes were `ready`](../many-machines.md) two minutes after a power cut | 48 processes on one ext4 image, which was shut down without a flush under puts of 256 KiB to 4 MiB, three times. The anchors were removed, as after a reboot. | Not reproduced. All were `ready` 18, 21 and 69 s after their start, each within 2 s of the load's end, and all 618 recorded packs were right. The store held about 2 GB, far less than then. [A slow node's missed shards](../store-under-stress.md) remain the only known cause. |
| [A rolling upgrade printed nothing for 250 s](../splitting-groups.md) | 12 processes of 235eed42 with 500 objects, one step back, and a wiped node of each release, three times | Not reproduced. Each run took 40 to 66 s, and no step over 10 s. |

Mount such an image in a mount namespace of its own. Otherwise any sandbox that starts meanwhile keeps the dead file system, and the next mount gives EIO.
