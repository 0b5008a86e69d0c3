# cut-9: large sparse shared memory could never be restored

**Cause.** `shmget` was repeated without `SHM_NORESERVE`, and each object was filled through one mapping of its whole size.

**Fix.** The flag is always given. An anonymous object is made small and then extended. Every object is filled through mappings of at most 64 GiB, and only where it has pages.

**Cost.** A few more calls for each object in a restore.

**Test.** The story `sparse_objects`, with a memfd of 2^60 bytes and two objects of 32 TiB, failed without the fix. `large-sparse-shared-memory.sh` passes.

**Attempt to break it.** A second look gave `family.c` in the generator a memfd of 4 TiB, which eight processes write far apart. It was right in 240 restores.
