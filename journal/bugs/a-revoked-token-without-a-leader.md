# A revoked token went on while there was no leader

**Found by** a model as tester of the guards between tenants.

**How it showed.** Two controllers stopped just after `token revoke`. Ten seconds later the token's shell, through the third, still ran commands.

**Cause.** A controller ended calls only when the leader refused their token, however old the last confirmation was.

**Fix.** A call passes no bytes once its token has gone unconfirmed for 2 s, and ends after 20 s. Ending it at 2 s would break every stream at every election.

**Cost.** Tenants' streams stand still while there is no leader, and break in a long outage.

**Test.** `TestACallPassesNothingWhileItsTokenIsUnconfirmed`.
