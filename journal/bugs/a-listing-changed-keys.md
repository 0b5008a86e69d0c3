# A listing changed control characters, and a dead node could not leave in a split

Found by a model as tester, on real store nodes.

**The listing.** A key with the byte 0x01 was listed with U+FFFD, and in version 1 that marker then skipped five keys. Package `xml` replaces what XML 1.0 cannot carry.
Such a page now gets 400, which says to ask with `encoding-type=url`. A character reference would be no better, as parsers of XML 1.0 refuse it. Test: `TestAListingNamesNoKeyThatDoesNotExist`.

**The split.** A split waited for a dead node, all others were `catching-up` because of the split, and `node rm` wanted one that was `ready`. That lasted until the node was marked away, after 12 minutes.
A node's status now says if only the split keeps it from being ready, and the controllers take such a one. Test: `TestADeadNodeIsRemovedInMidSplit`.

Neither has a cost.
