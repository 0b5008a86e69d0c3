# A recovery of the store lifted outbound rules

Found by a model as tester. After `update --outbound none --memory 1GiB`, a backup of the store was put back, and the actor reached the outside again with its old limits.

The leader stored a spec again only if one of five listed fields differed from the index, and the list was older than these settings. It now compares the whole spec.
The command is left to the head: a recovery that loses a restart brings back the old processes too.

Test: `TestAChangeOfOneLimitOutlivesARecoveryThatLosesIt`.
