# An allowed name resolved only once

**Found by** a model as tester.

**Showed** with Netty's resolver, which keeps a CNAME for longer than its address, and then asks for the target. That got `NXDOMAIN`.

**Cause.** The guard followed CNAMEs within one reply, and forgot them.

**Fix.** It remembers each target among the actor's lookups, so also through a move. A query for one counts as a query for the name that led to it, for as long as the rules allow that name. Only the name servers of an allowed name choose such targets, so the actor cannot put data into one.

**Test.** `TestTheTargetsOfAnAllowedAliasResolveOnlyWhileItIsAllowed` failed without it. `TestANameOpensOnlyItsOwnPublicAddresses` had asked for the old answer, and now asks it of a name that the reply had for no reason.
