# cut-11: tracking split a mapping, and `mremap` failed

**Cause.** An `mremap` that had waited for a load on demand grew its mapping before `Adopt`, which registered only the restored range.

**Fix.** `Adopt` lists the mappings and registers whole ones. What they have gained counts as written. It costs one listing in that stop.

**Not fixed.** The kernel joins no new mapping to a tracked neighbour. Linux does not promise to, and `docs/fidelity.md` now lists it.

**Test.** `TestAMappingThatGrowsAtTheEndOfALoadStaysWhole` failed without the fix. `mremap-after-resume.sh` passes.

**Attempt to break it.** A second look reran the case, and ran `family.c`, which moves pages, through 96 loads on demand. It found nothing new. `TestKnownANewMappingIsNotJoinedToItsNeighbour` shows the part that is not fixed.
