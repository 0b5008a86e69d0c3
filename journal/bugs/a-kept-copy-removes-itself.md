# A kept copy and a restored backup removed themselves

**Found by** a model as tester. An actor with `--lifetime 12s` was forked with `--suspended`, and its export imported. Both copies were gone 12 s later.

**Cause.** Both began their source's lifetime again.

**Fix.** Neither inherits one. A lifetime that the fork is given still ends, and a fork that runs inherits as before.

**Cost.** A program that relied on such copies expiring must give them a lifetime.

**Test.** `TestACopyThatIsKeptInheritsNoLifetime`.
