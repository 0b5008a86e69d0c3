# Checks and listings filled the leader's memory, and stalled exports its places

**Found by** a model as tester of the guards between tenants.

**How it showed.** 150 calls of `Check` took the leader to 1,650 MiB, and 24 listings of actors with long commands to 1,950. Six tenants' unread exports made the admin's backup fail.

**Cause.** Checks had no places, and a page was bounded only by its count. A transfer kept its place without progress, and admins shared those places.

**Fix.** All three kinds take places, and admins have their own. A page ends at 2 MiB of text. A transfer that has stood still for 30 s is given up once another call waits.

**Cost.** Further calls wait. A client that reads a little every 30 s still keeps its tenant's places.

**Test.** `TestStalledTransfersMakeRoom`, `TestAPageOfLongCommandsEndsEarly` and `TestATenantsChecksTakeTurns`.
