# A recovery of the store trusted a revoked signer again

**Found by** a model as tester of the operator's tools.

**How it showed.** After `key trust --revoke`, a backup of the store was put back. Tenants could import that signer's files again, and nothing said so.

**Cause.** The revocation was only the deletion of an object in the store.

**Fix.** The signer also goes on the list of revoked bundles, which every node keeps on its own disk and controllers write back. The object holds the time of its trust, and counts only if that is later. Each of the two times is chosen past the other, so no clock matters.

**Not chosen.** Dropping all trust in a recovery. A cluster without a key keeps its own signers there, so its tenants' backups would be refused just when they are needed.

**Limit.** As for bundles, a revocation is lost if the disks of all controllers are lost with the store.

**Test.** `TestARevokedSignerStaysSoWhenTheStoreGoesBack`.
