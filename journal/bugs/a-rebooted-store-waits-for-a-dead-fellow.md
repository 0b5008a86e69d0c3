# A rebooted store machine waited for a dead fellow

**How it showed.** One of three store machines was dead, and another rebooted. Two sound disks had everything, and nothing was saved or restored until an operator vouched.

**Cause.** A reboot looks exactly like a machine that has returned from a snapshot, and only the dead node may know what such a one has forgotten. No evidence tells the two apart, so the default stays.

| Option (the first two only reasoned about) | Verdict |
|---|---|
| With a setting, an anchor vouches across a reboot, as after a crash | Two machines that a recovery has written off usually return by rebooting. They would vouch for each other and serve the abandoned history. |
| With a setting, each start is as if vouched for | The same, and it would also excuse a disk whose anchor was withdrawn. |
| **With `no-snapshots`, a reboot counts as a new container on a mounted volume does** | Chosen. One of its last contacts must be serving, and the disk must agree with its anchor. It needs no new rule. |

**Left.** If two machines reboot while the third is dead, both wait for `stet node recover --vouch`. So does one that reboots again before it has caught up.
A written-off disk whose machine [has stayed up](disks-of-an-abandoned-history.md) counts as serving, and with the setting can excuse a second that has rebooted.

**Test.** `TestARebootNeedsOnlyOneServingPeerWhereThereAreNoSnapshots`.
