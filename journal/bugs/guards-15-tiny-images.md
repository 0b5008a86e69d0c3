# Tiny images exhausted a worker, or blocked all imports

**Causes.** An index of 4 MiB decoded into hundreds of megabytes, and 64 were kept at once. A whiteout's name had no bound, and took quadratic time without a look at the context. Two places served all tenants, and an upload took none.
Imports left 1 GiB of the disk, where actors' writes fail from up to 16 GiB.

**Fix.**

- A description's values are counted before it is decoded, in archives and in a registry's answers. Four indexes may be nested.
- A name has at most 4,095 bytes. All names and attributes together are bounded, as the library keeps them in memory. Directories that only a name implies count as files.
- Every reader of a layer ends with the context.
- Each tenant has its own places for calls, uploads and unpacking.
- Imports take only the disk that the worker has for further actors, and what one is about to write counts against the others.

**Cost.** An image beyond the new bounds is refused. A lack of room is now `resource_exhausted`.

**What is left.** Unpacking is still in the worker's process. Six slow tenants can make another wait for about 11 minutes.

**Several tenants.** Three could hold all six places for an hour. Now there are eight, of which only two go to a tenant's second image. A tenant that has none and has waited a minute ends the oldest import that has had 10 minutes,
with `resource_exhausted`. A place for every tenant would not bound the worker's memory. Ending only the unpacking was not enough, as a download from a silent registry ends with the call's context alone.
`TestSlowTenantsImportsHoldUpNoOthers` replaces the test that failed with three tenants.

**Tests.** `TestIndexesAreBoundedBeforeTheyAreDecoded` and `TestUnpackingIsBounded` fail without the bounds. `TestOneTenantsImportsHoldUpNoOthers` and `TestImportsTogetherLeaveTheActorsTheirDisk` test the new shares alone.
Both cases pass; the worker grew by 8 MiB.

**Attempt to break it.** A second look read the bounds and the shares against the unpacking, and found no way past them. Both cases pass again.

A third look, at the places for unpacking, found no way past them either. With over eight tenants whose images each take over 10 minutes, they ended each other's imports in turn. A tenant that has had to give way now ends none with its next, and may so wait for up to an hour. In `TestSlowImportsDoNotEndEachOtherInTurn` none of twelve tenants is left out.
