# `node recover` asked the controllers as a tenant, and fenced healthy actors

Found by an independent tester of the operator's tools.

**How it showed.** In a shell that had a tenant's `STET_API_KEY`, a recovery rolled back running actors and revoked every token, although the survivor had lost nothing.

**Cause.** It reached the store through `STET_DIR`, and the controllers as any other verb does. The tenant's list of actors was empty.

**Fix.** It uses the admin's bundle in `STET_DIR`, or `STET_CONFIG` if that is an admin's of the same authority.

**Cost.** None.

**Test.** `TestARecoveryAfterAWorkersRestartFencesOnlyWhatHasLostCommits` recovers with a tenant's variables, and fails without it. The tester's script passes.

**Attempt to break it,** by an independent tester. The first script passes. By reading, a `STET_CONFIG` of a tenant or of another cluster is passed over. Nothing was found.
