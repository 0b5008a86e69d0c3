# A record to bill from

A model that tried to move an agent platform to Stet found nothing to bill from. Events lived in the actor's own generations, so none told of a suspension or a removal, and all went with the actor. Its processor time fell from 2.91 s to 0.02 s at a move.

## Where the records live

| Option | Against |
|---|---|
| In etcd | Lost with the index. 150,000 actors make 14 million records a day. |
| Each worker writes objects of its own | A reader needs listings, which ask every group. No one order, and workers know no callers. |
| In each head | A tenant's cursor would need all heads. |
| **One log for each tenant in the store, written by the leader** | A second place to write beside the index |

Only the last was built. A *tip* holds the newest records and changes by compare-and-swap. Full runs of 256 are copied from a committed tip to keys that follow from their numbers, so a reader lists nothing.
Writing a segment before the swap would have let a replaced leader put other records under the same key. Only a leader that has lost its index lists the tips, once, for tenants whose last actor went unrecorded.

## Exactly once

The index is the outbox: a note goes there with the wish, and is deleted once the tip has it. The tip names the notes of its last swap.
A writer reads the tip, *then* syncs the index, then swaps. The sync proves that it led after the read, and that the last swap's notes are gone from the index before the tip forgets them.

A zone's failover would add 50,000 writes, about 400 transactions, to the queue that grants leases. So the notes of one batch [share a key](bugs/what-the-feed-lost.md). A new leader compares each actor's state with its last record, which also covers a lost index and a leader of the release before.

That comparison needs each actor's last record. There is no snapshot for it: every actor has a record each hour, so the tip only says how far back to read.

## Counters

Each commit puts the instance's use in the head, beside the sum of the earlier ones. Rollbacks and tombstones keep it. A restarted worker needs no file: the cgroup and the link have gone on counting, and the head has the rest.
The head alone would be wrong twice. An actor that is idle or never saved does not commit, and a removal kills without a commit. So the leader also asks the worker, for periodic records and just before a removal, and reads [what a dead one has stored](bugs/what-the-feed-lost.md#an-idle-actors-last-minutes).
A reading can then be ahead of the head from which a successor counts on. Taking the maximum would hide the successor's use until it had caught up, so each record carries the difference.
At first only the link and gateways' connections were counted. A connection that a restore has brought passes neither, and 100 kB on one counted as 304 bytes. The relay now counts those too.

## Cost

| On 4 cores of a busy machine | |
|---|---|
| A new leader's lock, for 150,000 running actors, making a note of each at once | 241 ms |
| The same, only remembering each, with the notes made later 1,024 at a time | 96 ms, with the benchmark's own work |
| Recording 50,000 new instances of a tenant with 150,000 actors, on a store in memory and without the reads of heads | 2.2 to 2.9 s of one goroutine, outside that lock, and after the failover |

By arithmetic, 150,000 running actors cost 167 reads of heads and as many calls to workers each second. No failover of that size was run with the feed.

## Tests

`TestNoRecordIsLostOrDoubledByFailedWritesAndNewLeaders` is seeded, with lost answers, late writes and replaced leaders that go on. `TestAFeedOutlivesItsLeaderAndTheIndex` has real controllers, and `TestTheFeedCountsThroughAnActorsWholeLife` real actors.

## Open

What a tenant's actors *hold* in the store is in the quotas, and not in the records.

## Attempt to break it, by a model that had not written it

Nothing broke, in one run. An actor with a quarter of a processor went through a worker's restart and death, a rollback, a move whose leader was killed, and the loss of all controllers' disks. No total fell, and it ended at 9.5 s of processor time in 36.5 s.
The suspensions of the `stet down` just before that loss have no record. Tokens were refused other tenants' feeds, and cursors past the end got the range. A recovery of the store was not tried.
