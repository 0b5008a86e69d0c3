# A flushed nftables set stayed empty

**Found by** a model as tester, with `nft flush set inet stet nodes`. An empty set of nodes or denied ranges lets actors reach those.

**Cause.** The digest of a table has its rules, and not its sets' elements.

**Fix.** After any change of the ruleset, the worker compares each set with the addresses that it should have. A digest of the elements was set aside: the worker changes sets itself, and a digest taken then would bless a stranger's change just before.

**Test.** `TestSetsThatAreChangedArePutBack` empties and adds to every set, and checks that a whole table is left alone.

**Cost.** One more dump for each set, at most four times a second.
