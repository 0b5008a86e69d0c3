# check-13: one full store disk refused every `run`

**How it showed.** In the story `store-stays-full`, `run` was refused for all the five minutes that one disk of three was full, and all actors gave up their unnamed history. Every actor was still saved.

**Cause.** The node counted as stuck only while a write of metadata waited. It then freed a few megabytes of its own, was sound at 100%, and decided for the store as its fullest node. 3e6ac60 did the same.

**Fix.** A node that has less than a quarter of its reserve left, where blobs stop at half, does not decide unless most are so. A disk that something else has filled less than that still decides.

**Cost.** None.

**Test.** `TestOneSwampedDiskLeavesTheStoreItsRoom`, which failed without the fix.

**Someone who did not write it** played `store-stays-full` for two minutes (seed 11020). The node was again sound for 18 s with under 8 MB free, but no history was shed, and none of 62 errands had a failed step. The test passed 20 times.
By reading, a swamped node still decides beside a dead one in a store of three. Of five, two can be left out though they share a group. A worker whose upload is refused there counts the store as full by itself, but actors at rest then keep their history.
