# A recovery revoked tokens that the leader could have known

**Found by** a model as tester. A leader was elected while the store was away, no tenant called, and a later recovery revoked all tokens.

**Cause.** A term tried only once to read them ahead.

**Fix.** It tries until the store answers. Each reading checks the pulse, as a tenant's call would.

**Test.** `TestALeaderThatBeganWithoutTheStoreReadsTheTokensUnasked`.
