# store-4: three empty founders found a second store

**How it showed.** Founders that had lost their disks became `ready` as a new store beside the living one, and denied its heads.

**Cause.** They asked only each other, and clients could not tell stores apart.

**Fix** (`claims.go`, `blob/identity.go`).
- A member whose ping is refused sends its roster to that address, and an empty node of that name joins.
- Founders listen for 1 s, and do not found within 5 s of a call by a store's member or client. That also holds for members of 3e6ac60, which send no roster.
- Requests and answers carry the store's ID. Workers and controllers keep it in `store-id`, and take no answer from another store.
- If a second store was founded all the same, it refuses clients while the older one calls. Nothing is erased, since it may have been founded on purpose.

**Not done.** A word from `init` cannot be once-only, because bundles outlive disks. A founding command would break the documented first start.

**Cost.** A first start takes 1 s longer. One field in the roster and one header, both of which 3e6ac60 ignores. Beginning again with an empty store needs `store-id` removed.
At first whoever reached the S3 port could delay a founding, as a model found by reading. Now only a signed request counts (`TestAnUnsignedRequestDelaysNoFounding`). Other S3 clients can use a second store until a member of the first returns.

**Tests.** `TestEmptyFoundersJoinTheStoreThatOutlivedThem`, `TestASecondStoreStopsServingWhenTheFirstReturns` and `TestAClientKeepsToItsStore` fail on 3e6ac60. `TestAClientRemembersItsStoreOverARestart` covers the file. The case passes.

**Attempt to break it.** A second look opened a local cluster of 3e6ac60 with this release, wiped each store node in turn, took it down and up, also with a node dead, and opened it with 3e6ac60 again. All of that worked.
With all three wiped the founders waited, as they should, but their advice left out `store-id`, and `stet up` then waited for over 100 s. The advice now names it.
By reading, which of two stores is the elder rests on their founders' clocks: with a clock that is far behind, the first store would be the one that refuses clients. [That is fixed](a-second-store-with-a-slow-clock.md). No other maker's S3 was tried.
