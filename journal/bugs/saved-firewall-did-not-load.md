# A host's saved ruleset did not load, and changed rules stayed changed

**Found by** a model as tester. `nft -f` refused what `nft list ruleset` had printed on a worker's host, so that host would boot without a firewall.

**Cause.** Four things in Stet's tables could be printed and not read back: a chain named `policy`, the copy of a link's group into an address, a translation to a port without a protocol, and the index of a link that is gone at boot.
A copy that loaded would have been worse. The worker looked only at the tables' names, so it would have kept an actor's earlier, wider rules. For the same reason it never noticed single rules that were deleted.

**Fix.** All four are written in ways that `nft` reads. Each restriction has a serial, which the link's group must have too, so a stale table passes nothing even while no worker runs.
Whenever the ruleset's generation changes, the worker compares each of its tables with a digest of its handle, flags and rules. It makes those anew that differ, and removes those of links that are gone.

**Tests.** `TestASavedRulesetLoadsAndOpensNothingThatWasClosedSince` and `TestTablesThatAreChangedArePutBack`.

**Cost.** Eighteen rules in place of one for each packet that an actor sends, as the group is copied bit by bit. That was not measured. A map would need a transaction at each start.

**Left.** A stale or edited copy of the worker's own table holds for up to 0.25 s, or until a worker runs. Elements that root deletes from its sets are not noticed.
