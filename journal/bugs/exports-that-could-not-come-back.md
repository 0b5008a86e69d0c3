# Exports that could not come back, and one that could

**Found by** a model as tester, who followed the operator's procedures.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An export made during an upgrade was refused after the way back. A regression | The header had a new hint under the stamp 5, and readers refuse unknown fields | The header leaves out what its version lacks. The test fills every field, so it also catches the next one | `TestAHeaderOfVersion5HasOnlyItsFields` |
| In a cluster without a key, exports since a backup were refused after its recovery | Only the store knew the leader's signer | It is also on the list that nodes put back after a recovery | `TestAClusterWithoutAKeyKnowsItsExportsWhenTheStoreGoesBack` |
| `key trust --revoke` of an earlier key's signer reported success, and its files were still imported | The cluster's own keys were accepted before revocations were read | Revocations come first. That of the signer in use is refused, as it would make new backups useless | `TestAnEarlierKeysSignerCanBeRevoked` |

**Rejected.** Having a leader accept its own process's signer passes the tester's case, and fails once another controller leads.

**Cost.** An export from a cluster without a key reads one more small object.
