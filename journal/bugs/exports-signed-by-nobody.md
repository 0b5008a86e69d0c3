# Exports were signed by a key that nobody trusted

Found by a model as tester. An export succeeded, and its tenant's import was refused as from a stranger: always on an upgraded cluster without a key, and by a race under a new leader that had yet to read which key is in use.

`SigningKey` made up a key whenever none was in use. An export now waits until the leader knows. In a cluster without a key, it is signed by a key of the controller's process, whose public half is stored among the trusted signers before the first byte is sent.

| Considered | Outcome |
|---|---|
| Refusing the export until `stet key new` | An upgraded cluster would have had no backups. |
| Deriving a key from the controllers' secret to the store | Store nodes know that secret, and would have been able to forge exports also after the cluster had a key. |

Tests: `TestATenantImportsItsExportFromAClusterWithoutAKey` and `TestAnExportWaitsUntilANewLeaderKnowsTheKey`. Both fail without the fix.

Cost: one small write for each export of a cluster without a key, and one trusted signer for each controller's process that has exported. A recovery from an older backup forgets those signers; an admin can still import the files.
Files that were signed by a made-up key before also need an admin.
