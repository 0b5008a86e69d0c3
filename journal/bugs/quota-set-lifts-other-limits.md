# `quota set` lifted the limits that it was not given

**Found by** a model as tester of the guards between tenants.

**How it showed.** After `quota set acme --actors 2`, the tenant's memory had no limit.

**Cause.** The command sent 0 for each flag that was left out.

**Fix.** It reads the limits first, and changes those given. That also works under an older leader.

**Cost.** A limit is now lifted with `0`. Of two commands at the same instant for one tenant, the later wins whole.

**Test.** `TestQuotaSetChangesOnlyWhatItIsGiven`.
