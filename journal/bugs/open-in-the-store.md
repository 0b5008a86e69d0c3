# What stays open in the store

A model reasoned about each of these. None of the options was built.

| Fault | Best option found | Against it |
|---|---|---|
| The store's version and the cluster's rise apart | Each side publishes the lowest version of its nodes, and rises only to the other's | A store also runs without controllers, and its safer codes would wait for the last worker. The two would also have to rise in one step. |
| A recovery keeps a move's swap and not its pack | Have the source wait for the third copy | Every move would then stop beside one dead node. The pack was on the two disks that are promised. |
