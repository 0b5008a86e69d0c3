# Units tested under a real systemd

Stet had only run with hybrid cgroups, though most hosts have version 2 alone, and never under systemd. There a unit's cgroup cannot hold
processes once it limits its children, so a restarted worker could not be placed in it while its actors live on. `DelegateSubgroup=` (systemd 254) starts the worker in the
leaf that it would move to anyway. The failure without it was reasoned from systemd's documents, not tried.

Checked once by hand, on a fresh Debian 13 with Linux 6.12 and cgroup v2 alone, under QEMU's emulation:

| Step | Result |
|---|---|
| Install the package; start the four units | All nodes ready |
| A process past the actor's memory limit | Killed, and nothing else |
| Restart the worker's unit; kill its process | The actor ran on in the same epoch |
| Reboot the host with unsaved work | The worker saved it first, and the next request continued the count |
| `stet up`, and a worker's death | Restored on the other worker |

The package restarts nothing, since an unattended upgrade would restart every store node at once.

The status page is served by the command line, on loopback under a secret path. The controllers' port wants a client certificate, which browsers make
awkward, and a login of its own would be one more way in. Workers sum up their own actors, so a page costs one call for each worker.
