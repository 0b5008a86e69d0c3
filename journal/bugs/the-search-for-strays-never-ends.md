# The search for a removed actor's late packs never reached the last IDs

**Found by** a model that read the journal. The search can take 14 hours, and began at the first ID again after each failed listing and in each term.

**Fix.** It takes the IDs in sixteen parts by their first digit, in a random order, and repeats only the parts that have failed. That costs fifteen more listings. Terms that are all shorter than one part still miss each part's end.

**Test.** `TestAListingThatKeepsFailingHidesNoLaterStray`.
