# A tenant exported a template's deleted file

**Found by** a model as tester of the guards between tenants.

**How it showed.** An admin prepared a template in a fork of a tenant's actor, and deleted a secret. That tenant's export of its copy had the secret.

**Cause.** The guard compared the caller's tenant with that of the oldest ancestor, and knew nothing of those between.

**Fix.** A fork into another tenant puts the tenant that it leaves into `first_name`. Older nodes keep that field, and older leaders refuse by it, which a new field would not give.

**Cost.** Copies made before the fix are not marked.

**Test.** `TestAForkThatReturnsToItsFirstTenantHasCrossedTenants`.
