# What stays open in the store

A model reasoned about each of these. None of the options was built.

| Fault | Best option found | Against it |
|---|---|---|
| A recovery keeps a move's swap and not its pack | Have the source wait for the third copy | Every move would then stop beside one dead node. The pack was on the two disks that are promised. |
