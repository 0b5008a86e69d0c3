# What stays open in the store

A model reasoned about each of these. None of the options was built.

| Fault | Best option found | Against it |
|---|---|---|
| A node's new container counts as a reboot | Keep the anchor on the volume, with the boot id and the kernel's sequence number of the disk | A rollback in place, as by ZFS, changes neither, so an old disk would vote. The manual now has the host's `/var/lib/stet-anchors` mounted. |
| The store's version and the cluster's rise apart | Each side publishes the lowest version of its nodes, and rises only to the other's | A store also runs without controllers, and its safer codes would wait for the last worker. The two would also have to rise in one step. |
| A second store with a slow clock passes for the first | Go by which store the signed requests name | A second one is founded only if no client knew the first. Those that have met it since name the second. |
| A recovery keeps a move's swap and not its pack | Have the source wait for the third copy | Every move would then stop beside one dead node. The pack was on the two disks that are promised. |
| One group is damaged on all its nodes, at different entries | Replay each log up to a common entry, and then patch the parts together | An entry may need the very record that is damaged. |
| Metadata alone fills a small node | Refuse growth by the smallest node of a group | One small disk would then bound the store. |
