# Inventory F3: one tenant's live data could fill the store

**How it showed.** `--stored` refuses new actors, images and labels, but a tenant's running actors could grow until nobody's checkpoints had room.

**Cause.** The store's last room went to whoever wrote first.

**Fix.** The store tells its free room in each answer. An upload that makes its actor larger must leave free a sixth of that actor's charge, so the largest stop first, and nobody below 85%.
The charge is the actor's own size or, with several tenants, what the leader publishes: the sum over its tenant's actors, none counted as larger than itself. Many small actors therefore gain nothing,
and a small one does not pay for a huge one beside it. The same goes for moves, suspensions, images and new labels. Quotas play no part, and an actor that does not grow is not refused.

**Cost.** One who holds nearly all of the store cannot grow into its last seventh, even if nobody else wants that. An upload of over 4 MiB first asks the store for its room. While room is scarce the leader lists all actors' objects,
for a fifth of the time at most. The header `Stet-Free`, two numbers in the gossip and the key `charges` are new; older nodes ignore them and keep nothing back.

**Left.** Another maker's store tells no room. Rewriting takes room for seconds, beyond any margin, and host files are charged to nobody. A node's metadata grows in steps of 70 MB, which can take the whole margin of a store of a few hundred.

**What failed on the way.** 0ed193a refused all checkpoints of a tenant beyond `--stored` from 85% on. That broke the promise that a quota stops none, and did nothing against a tenant without one.
Checking only after an upload lets it fill the store first, so it is now cut short. Each refused attempt left garbage that took the room of the next, so one with no better chance is not sent for 30 s.

**Tests.** `TestATenantThatFillsTheStoreLeavesRoomForAnother` fails without the fix. `margin_test.go` in `internal/snapshot` has the rules.

**Attempt to break it.** Someone who did not write it found that growth was judged by the actor's size alone. An actor that rewrote pages which a label, a fork or its parent kept never grew, and took the whole store for good:
five forks of an actor with a fifth of the store were enough. Such pages now count as growth, and a fork's margin no longer counts what it has inherited. `TestReplacingPagesThatStayStoredIsGrowth` fails without that.
The cost is that a large actor with a label can go unsaved in a store that is over 85% full, where it would have filled it.
Each upload is judged by the room at its start, so actors that grow at the same moment can still take it all (`TestKnownActorsThatGrowAtOnceTakeTheLastRoom`). Only the store could prevent that, by reserving room for an upload, and it knows no tenants.

The first test was changed to let the third copy land between its steps. Someone who did not change it found its assertions the same, and its workload milder: it no longer meets a node that lags and so tells of more room.
By reading, that error is what is written in a few measurements, which matters only in a store as small as the test's. The earlier form passed six runs of six at a load of 200, so its failure was not seen again.

**A second attempt,** on that change, found a refusal that outlasted its cause. A writer heard of its head's pins only at a swap, and one that is refused makes none. So it still counted the pages of a fork that had been removed, and stayed unsaved.
An idle actor likewise kept, on a short store, the replaced packs of such a fork. In both cases a writer with pins now reads its head in its next round of collection, which costs one read every 2 s at most.
`TestRemovingAForkEndsTheRefusalsThatItCaused` and `TestAnIdleActorGivesAShortStoreWhatARemovedForkKept` fail without that.
By reading, a small actor is refused only for what does not fit beside a sixth of its charge, whatever keeps its pages, and a remembered refusal ends after 30 s.

A third reader found that the earlier form was right, and that the error is larger: the room that is told is the middle node's, so third copies that two nodes still lack count as free, and one upload can pass its margin by that much.
That is open, and `TestKnownCopiesThatLagCountAsFreeRoom` shows it every time. The earlier form was not put back, as it meets the fault only by chance.
No fix was built. Taking every node to hold what the fullest does would also count that one's garbage and metadata, and so refuse growth while there is room. A right fix needs each node to tell the bytes that it still lacks.

**The store now judges each pack.** A pack that takes an actor beyond its grace says in the header `Stet-Leave` how much room must stay free, and Stet's store refuses it otherwise. 3e6ac60 ignores the header.
On three disks with 340 MiB of room, six actors each grew by 80 MiB at once, three times over. Before, they filled the store each time, and a seventh with 3 MiB was refused in two of the three rounds. With a first draft of this, 24 MiB stayed free and it was saved in all three.
`TestTheStoreKeepsTheMarginFromActorsThatWereToldOfTheSameRoom` and `TestAPutLeavesTheRoomThatItAsksTo` fail without it, and `TestAClientCanAskTheStoreToLeaveRoom` covers the way between.
A cut of over 4 MiB now always works out what it replaces. Actors that are refused together may all fail where one would have fitted, until a later attempt.
The store reserves nothing, so packs that are judged before any has landed can still take the room, and another maker's service judges none. `TestKnownActorsThatGrowAtOnceTakeTheLastRoom` now has a store that ignores the header, to stand for both.

**Someone who wrote neither** tried the judging of packs and the rereading of pins, and both held. Three store nodes refused 200 packs of 8 MiB in a row, each as full and none by a broken connection, and then took 20 that asked to leave 100 MiB.
Store nodes of 3e6ac60 took and returned packs that asked to leave more than they had. By reading: another maker's service is not sent the header; nothing is reserved, so nothing leaks; and the store asks for no more room than the writer's own check does.
If such a service is really full, a growing actor's refusal speaks of the last room being kept. It still counts as a full store. A head that is read again is adopted only in the same epoch and generation, as in shedding.
The known test keeps its sizes and its assertion, and fails in both cases every time. Its case "at once" is a model: it would go on failing if the store came to reserve room, and must then be replaced.

## Copies that lag, and packs that arrive together

Both were found by readers of the fixes above, and are now closed on Stet's own store.

**Copies that lag.** Each node's ledger adds up the bytes that it lacks, and the gossip tells them (`Owed`). They count as stored. A repair that is under way is left out, as its room is set aside already.

**Packs that arrive together.** The node that takes a pack passes on what it must leave. Each holder judges that by its own disk and sets the room aside, in one step, before it takes a byte. No news is involved.
One holder's refusal fails the put: with a majority alone, three nodes with room for two packs each could take three packs between them. So that one fuller disk refuses nobody, it is asked for as much less as the gossip says that it lacks.
Bytes of a write in progress were counted both as promised and as on the disk, which would now have refused too early. They are counted once.

**Cost.** A lock around one `statfs` for each large blob. A pack of under 1 MiB that asks to leave room travels outside the batches, with a sync of its own; only growth beyond the grace has those.
Three optional fields and one code between nodes. Nothing on disk changes. A node of 3e6ac60 ignores the fields, judges nothing, and is never sent the code.

**Tests.** Each was seen to fail with its part of the fix taken out, and passed 20 runs of 20 at a load of about 100.

| Test | Without the fix |
|---|---|
| `TestCopiesThatLagDoNotCountAsFreeRoom` | 36 MiB are told where 32 will be left |
| `TestUploadsThatArriveTogetherAreNotGivenTheSameRoom` | 16 and 22 of 24 puts are taken where two fit. With it, 0 to 2 in ten runs. The test allows six, which no order of events can pass. |
| `TestANodeThatHasJustLostItsRoomRefusesForAll` | Two holders are enough |

`TestAWriteInProgressHoldsItsRoom` has the rule of one disk. `TestATenantThatFillsTheStoreLeavesRoomForAnother` has its earlier, harder workload again, and passed 20 runs of 20.
The first forms of two of these tests passed without the fix, on a repair's passing hold on room and on the test's own garbage, and were sharpened.

On a local cluster with 340 MiB of room, six actors that each grew by 80 MiB at once left at least 8 MiB, and 7 MiB before this change. A small one was saved every time, in three rounds each.
So that workload shows no gain, and no loss: workers' windows already space its packs out.

**Left.** The grace of 4 MiB and rewriting are not judged, by design. A refusal that comes over 0.75 s after two copies is not waited for.
Another maker's service cannot be helped by reserving: S3 has no call that tells of room, and its first word on that is a refusal, when the room has gone. So the operator states it, as `s3-size` on the controllers. The leader adds up a listing, resting four times as long as that took, and stores the sum under `usage`.
Each writer reads that, takes off what it has written since, and applies the same margins. It counts its own writes for a minute at most, or a missing leader would make the store look full.
Workers do not see each other's writes between two listings, so a large bucket is judged more coarsely. Without the setting, a worker asks for that key once a minute.
To learn the size from the first refusal was dropped on paper: the room has gone by then, and nothing would tell when it has grown.
The tests are `TestAnotherMakersStoreOfAKnownSizeKeepsTheMargin` and `TestAnotherMakersStoreThatIsNearItsSizeTakesNoNewActor`. Neither runs a real service.

**Attempt to break it,** by an independent tester. Two actors grew at once on disks with 74, 544 and 544 MiB of room, while the nodes went from 3e6ac60 to this release one by one, and one was away for a while.
With all three upgraded, the full disk refused nobody while the others were up, growth stopped at the margin, and all was whole. Beside older nodes, [it did refuse](a-full-disk-beside-older-nodes.md).
The new tests passed 40 runs of 40 at a load of up to 200. The table's two rows with lagging copies have the numbers of the known test that they replace, and ask for exactly 40 bytes where that asked for at most 40, though of another node.
`TestCopiesThatLagDoNotCountAsFreeRoom` asks every node, so together they are as strict.

## A bucket whose size nobody has stated

A model that had not written `s3-size` looked for a safe default, on paper only.
A bucket with a limit and one without answer alike until the write that crosses it. So room can be left at that moment only if Stet was holding it.

| Option | Why not |
|---|---|
| Keep ballast, and delete it at the first refusal | For the same margin it must be a sixth of all that is stored, paid for by every user of a service that has no limit |
| A small ballast, or none, and learn the size from that refusal | Nothing tells when the limit is raised, so new actors would be refused for ever. If the size lapses, the largest actor takes the freed room at each lapse. A probe must write all the room that is thought to be left |
| Require the setting | It stops an upgraded controller whose bucket has no limit |

The argument had a gap: the room must be held only for a moment, and only by whoever grows. **So an actor that has grown now tries the room.** With its packs stored, it writes filler of a sixth of its size, 8 to 64 MiB,
and deletes that. If the store refuses, so is the upload, and its packs are collected. Otherwise it may grow by half of the filler, and the grace, until its next trial. Nothing is kept or remembered, so a raised limit works at the next attempt.

| Cost, on such a service only | By arithmetic |
|---|---|
| An actor that rewrites and does not grow | None |
| A first checkpoint of 600 MB | 11% more bytes, and their time |
| Slow growth | Two bytes of filler for each; one checkpoint, which may be a move's, waits for 8 to 64 MiB |

Trying before the upload would spare a refused actor its packs, but doubles every first checkpoint. Without the bound of 64 MiB the margin would be that of a known size, but one checkpoint of a large actor would wait for hundreds of megabytes.
So the margin is smaller than with `s3-size`, and a refused attempt fills the store for seconds. A service that counts its quota in the background answers the trial as late as any other write.
`TestAStoreOfUnknownSizeKeepsAMargin` has the known test's sizes and assertion, and adds small steps and a raised limit. Its store refuses writes at its limit; the known test's refused none, so nothing could have passed that. No real service was run.

The search found that MinIO's answer at a bucket's quota, `XMinioAdminBucketQuotaExceeded`, did not count as a full store, so no history gave way. It does now (`TestAQuotaCountsAsAFullStore`). I took that code from others' source, and ran no MinIO.
