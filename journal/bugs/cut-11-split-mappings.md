# cut-11: tracking split a mapping, and `mremap` failed

**Cause.** An `mremap` that had waited for a load on demand grew its mapping before `Adopt`, which registered only the restored range.

**Fix.** `Adopt` lists the mappings and registers whole ones. What they have gained counts as written. It costs one listing in that stop.

**Not fixed.** The kernel joins no new mapping to a tracked neighbour. Linux does not promise to, and `docs/fidelity.md` now lists it.

**Test.** `TestAMappingThatGrowsAtTheEndOfALoadStaysWhole` failed without the fix. `mremap-after-resume.sh` passes.

**Attempt to break it.** A second look reran the case, and ran `family.c`, which moves pages, through 96 loads on demand. It found nothing new. `TestKnownANewMappingIsNotJoinedToItsNeighbour` shows the part that is not fixed.

**Why the rest stays.** A small program tried both remedies that are open to a cut, on Linux 7.3: registering the new mapping too, and unregistering the old one. Either joins the two only if the new one is untouched.
Its first write gives it an `anon_vma` of its own, and the kernel never joins two such. So the remedy would have to come between the `mmap` and that write, or replace the `mremap`.
Both need a filter that stops every such call for the worker, and programs would then wait in `malloc` whenever their worker is down.

**Defined.** Linux promises no joining, and the call fails openly with both mappings whole. The known test is now `TestOneMremapOverTwoMappingsFailsAndLosesNothing`.
