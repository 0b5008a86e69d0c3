# store-3: whole disks that come back are thrown away

**How it showed.** Two or three nodes of a group ran for 8 s on empty directories. Back on their disks, they set their metadata aside, and the group stayed stopped.

**Cause.** An empty node marked its former self as replaced as soon as the roster's own group had a quorum.

**Fix.** It first commits an empty command in every group that may still seat the old disk (`checkSpare`). That proves a quorum without it, which pings would not. Until then it is `joining` and says why.
After `node recover` the rebuilt groups pass the same check. A second setting aside no longer erases the first.
A node without a replica keeps a group's blobs until all the group's holders answer, vote and are whole (`TestBlobsStayWhileTheirGroupIsInDoubt`).

**Cost.** While one of the old disk's groups has no quorum, its other groups stay at two copies, until the node is marked away after 10 minutes. No change of format or protocol. An empty node of 3e6ac60 behaves as before.

**What remains.** A disk that was rightly replaced does not get its seats back if another node fails just afterwards. It keeps its blobs, and `node recover` applies.

**Tests.** `TestDisksThatAGroupNeedsKeepTheirPlace` and `TestMetadataThatWasSetAsideOutlivesLaterOnes` fail on 3e6ac60. The case passes.
So does the checker's new story `store-disks-return`, played twice.

**Attempt to break it.** A second look started three and five nodes in turn on empty directories, 0 to 4 s apart and unable to store blobs, and then in turn on their disks. At 4 s every disk had been replaced, and the store stopped for good on the way back:
the first disk to return knew none of the members, all refused its pings, and so it never learned that it had to rejoin. A node whose ping is refused now takes a newer roster of its store from that address.
`TestADiskReturnsAfterAllItsPeersWereReplaced` fails without that. By reading, replaced disks that all return at once still need `node recover`, or the directories that replaced them.

**The story left `mark` behind.** On twelve nodes it stopped the store. It had moved only `meta/` and `data/` away, so the empty nodes made new marks, and the disks that returned rightly counted as copies. A volume takes its mark along, and the story now does too. It passes on twelve nodes and on three.
