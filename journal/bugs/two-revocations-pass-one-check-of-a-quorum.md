# Two revocations passed one check of a quorum

**Found by** a model that read the code. Two `stet revoke store` at once could each see the other node as sound, and leave the store without a quorum. The same held for controllers.

**Fix.** Revocations of either role take turns. The leader refuses a revoked node at once, so the next check finds it down.

**Test.** `TestTwoStoreNodesCannotBeRevokedAtOnce` slows the store's write, and fails without the fix. One try on a local cluster did not hit the window.
