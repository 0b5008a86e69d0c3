# A new host file kept cuts from the follower in an outage

**Found by** a tester, on a full store.

**Showed as** a follower's cut that only aged, once a hot actor had run another program of the host while the store was down or full. A death then lost all work since.

**Cause.** Each cut first had the store take its host files, also one that was only for the follower.

**Fix.** The upload runs in the background, one at a time, and the cut that begins it waits 3 s. The cut is spooled in any case, and its offer names the files that are not known to be stored.
The follower asks for those that its cache of builds lacks, verifies them, and takes the cut only once it has all. So its earlier cut stands until then, and its own system does not matter.
It keeps them for as long as it has the cut. A promotion and an adoption both store them before their swaps.

To trust the follower's own copy of a file was weighed. An upgrade of its host could remove that, after the earlier cut has been given up.
The first version ended the upload after those 3 s. A large file would then have been left to the adoption even on a sound store, and could have cost that its time.

**Test.** `TestANewHostFileGoesToTheFollowerInAnOutage` has the owner commit one such cut and the follower another, and runs `fsck` after each.

**Cost.** In an outage each cut that tries the store again comes up to 3 s later, and the follower's disk holds the files. An adoption has them to upload within its time. It needs version 6, as an earlier follower would commit the cut without them.
