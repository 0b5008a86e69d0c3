# store-17: small ones

**Generation numbers were used twice** after a recovery whose surviving head was at generation 0. Generation 0 means "never saved" in many places, so `Skip` left it.
The head now gets `used`, and the next generation comes after that. An older node ignores the field. `TestSkipMovesPastTheNumbersOfAHeadThatHadNoGeneration`.

**A node that had lost a marker of its metadata** exited at each start. It now sets that metadata aside, as for other damage. `TestMetadataThatLacksAMarkerIsNotTrusted`.

**A node that was stopped on a full disk panicked.** That is known-12.

**Removing a fork cost three store calls for each sibling older than an hour.** A sweep now asks about eight old pins, chosen at random, with one read each, and reads a manifest once however many pins name it. An abandoned pin among many therefore takes more sweeps to go.
`TestRemovingAForkCostsTheSameHoweverManySiblingsItHas`.

**Not fixed: a template's head still grows by about 170 bytes for each fork.** Past 1 MiB it is swapped by a plain put, which a full store refuses.
Listing the children under one manifest would be a seventh of that, but the release before would drop such pins when it rewrites the head, so it needs a level of its own for heads.

**Attempt to break the fix of the lost marker.** A second look removed each of the two markers, both, the manifest and the lock. The node became `ready` each time, and served every object.

**Attempt to break it.** A second look reran the case, and saw actors fenced up to three times in a row keep rising numbers. The growing head stays: `TestKnownATemplatesHeadStaysSmallHoweverManyForksItHas`.
