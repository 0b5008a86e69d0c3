# A recovery of the store brought removed secrets back

**Found by** a review of the manual, which gave it as a limit.

**How it showed.** A tenant removed a leaked key, or set it again for fewer hosts. A backup of the store from before that was put back, and actors' requests had the old key again.

**Cause.** A tenant's secrets are one record in the store, and nothing outside the store knew of its changes.

**Fix.** The index has a hash of each secret's ID and version, and the time of the last change. A change is acknowledged once that is stored. Each read of a vault drops the secrets that are no newer than that time and not listed, and the leader reads every vault after a recovery. A secret that was replaced since the backup is so unset, and gets 403 until it is set again.

| Option | Verdict |
|---|---|
| The lists of revocations, which every node keeps | They outlast emptied controllers. But any tenant could then grow a list that all nodes poll and sync |
| A count of changes for each tenant in those lists | Bounded, but it cannot say which secrets are affected, so all would go |
| The whole vault in the index | It loses nothing, but a vault has up to 2 MiB, and etcd's files would keep old values |
| **Hashes in the index** | At most 85 KB for a tenant. It is also how `update` outlives a recovery |

The time keeps a secret that a leader of version 7 has set, or one that died between its two writes.

**A wrong first fix.** It replaced the index's list at every read of a vault. A tester put one backup back and then a later one, and the secrets that only the later one had were deleted. And a tenant's first call after the upgrade, if that was a removal, was not noted. Now a hash goes only if the vault itself says that a call removed or replaced it, or if its name is used again. A second tester had shown that the name is needed.

**Left.** A leader of version 7 notes no removal. If the controllers' disks are lost or taken back together with the store's, nothing knows of the removal.

**Cost.** One more entry in the write to etcd that a change already waited for.

**Tests.** `TestARecoveryBringsNoRemovedOrReplacedSecretBack`, `TestASecretThatIsNewerThanTheIndexStands`, `TestALaterBackupKeepsTheSecretsThatAnEarlierOneLacked` and `TestARemovalCountsWhateverTheIndexHadMissed`.
