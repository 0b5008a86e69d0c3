# What the feed lost

The [feed](../usage-feed.md) was built with three known losses. All are fixed.

## A lost tip

A damaged tip stopped its tenant's feed, and the notes piled up in etcd. The remedy, to delete it, was worse: the test showed the next record numbered 1 after 3,327, so cursors were used again and segments would be overwritten.

| Option | Outcome |
|---|---|
| Go on after the last segment | Rejected. A reader may have seen the lost records, and would then skip as many new ones unawares. |
| Keep a second copy of the tip | Built later: see [copies](#copies). |
| **Rebuild it from the segments, and skip the 1,280 numbers that it can have had** | Kept. Readers meet the error of a lost segment, which names the cursor to go on from. |

An empty segment marks the gap's end, or a second loss would skip to the same number. A writer that finds no tip lists the segments, which costs one listing for each new tenant.
A tip for which the store answers only with errors counts as an outage.
`TestAFeedGoesOnAfterItsTipIsLostAndTellsOfTheGap` failed in all six cases before. It uses a store in memory.

## Over 1,000 notes

Those stayed in the leader's memory until the feed had them, which in a mass failover takes up to two minutes.

| Option | Outcome |
|---|---|
| A key for each, all at once | 50,000 notes took 1.3 s, twice, on one embedded etcd on a busy machine. Between zones those 400 transactions would take several times that, in the queue that grants leases. |
| Send the rest 100 at a time | Built, and replaced. It left a window of 500 commits for 50,000 notes. |
| A key for each tenant's notes of one batch | Not built. With thousands of small tenants it is the first option again. |
| **One key for the notes of a batch, up to 128 KB before compression** | Kept. No note waits. Should all 50,000 come at once, they take 0.16 to 0.18 s on such an etcd (`BenchmarkIndexingAZonesNotes`). |

Tenants' feeds take a bundle's notes at different times. To rewrite it each time would cost the square of its tenants, so the index keeps for each such tenant the key of its last recorded note.
A drain's notes can span transactions, so a leader may store them and not the call's mark. They name their call, and the feed leaves out the repetition's.
A state that a new leader only finds is indexed once another note follows it. To index all would cost each election 150,000 notes.

## An idle actor's last minutes

The counters died with the host, and an idle actor commits none. In the test it ran for 29 minutes and was billed for 15. The options were weighed by arithmetic:

| Option | Outcome |
|---|---|
| An idle actor swaps its head each minute | 1,500 writes a second for 90,000 idle actors, and a minute is still lost |
| A record each minute | 15 times the records, so 33 million would hold under four hours of 150,000 actors |
| Count on to the lease's last renewal | An estimate, which can bill too much. It gives no processor time or bytes. |
| Send the counters with renewals | A leader that dies with the zone takes them along. |
| **Each worker writes the counters of all its actors to one object, every 10 s** | Kept. 2,000 workers make 200 small writes a second, beside 12,000 or more commits. |

An actor's record remembers its worker. When that instance has ended, the feed reads the worker's object, once for each swap and after any mass failover. A head's list of losses would not do, as a removal drops it.
A host can be back before that, so it keeps the readings of lost instances for an hour. What is still unbilled is the last 10 s, and the error is in the tenant's favour.

## Attempt to break it, by a model that had not written it

It held. An idle and a busy actor ran for about 195 s through five faults of their host, each with its return: a kill, a pause, an isolation, a wipe, and a kill with an immediate start. No counter fell. The busy one was billed for 194 s, and the idle one for 181. The store refused a worker's write of another's meters.

The replaced tests are as strict, with one difference. No test now bounds how many notes a lease waits for, only in how many writes they come; `BenchmarkIndexingAZonesNotes` gives the time.

## Cursors after a recovery

A model that read the manual found it: after a backup was put back, new records took the cursors of lost ones, and a reader skipped as many unawares.

The tip now names the store's last recovery. When that changes, later cursors get an offset from the clock, in microseconds. Numbers and segments stay as they were, so nothing walks over the gap. A cursor whose record is gone goes on with the first new one.
A fixed step would not do: the same backup can be put back twice. It costs one read for each swap of a tip. A store that goes back without a recovery still uses cursors again.
`TestAReaderSkipsNoRecordAfterABackupIsPutBack` has three recoveries.

## Copies

A model that read this journal listed what was left: one damaged object lost up to 1,279 records, and a short feed whose tip was deleted began again at 1.

Each object now has a copy. A copy of the tip had been rejected because it may be a swap behind. That does no harm if readers go by the copy, and notes are released only after it: what it lacks has been seen by nobody, and is recorded again.
The index also lists the tenants whose feeds have begun. If one is gone whole, its cursors leap as after a recovery.

**Cost.** Twice the feeds' bytes and writes, and one more read for each swap. No call waits for those. Segments from before version 6 get no copy, and a lost copy of a segment is not made again.

**Tests.** `TestTheLossOfOneObjectCostsNoRecord` damages and deletes objects among failed writes and elections. Its first form also let a late write create a deleted copy anew, which hides newer records from a new reader until the next swap.
`TestAFeedThatIsDeletedWholeUsesNoCursorAgain` has the rest.

## Under a leader of version 4, and at a loss of the index

Those records stay lost, and readers are now told. The index names an *era*, which a leader changes if the index is blank, or if a leader of another release has counted its last write while a controller of version 4 is listed.
The first record of a feed in a new era has `after_gap`. On a local cluster of both releases the record after the old leader's term had it, and none had it in the control.
`TestAFeedOutlivesItsLeaderAndTheIndex` and `TestALeaderOfVersion4IsKnownByItsCount` check it. A tenant is told only with its next record, and not at all if that is its first.

| Option | Outcome |
|---|---|
| Skip cursors, as for a lost tip | Not chosen. Every reading of the whole feed would fail for 35 days, also where nothing is missing |
| Make records of what version 4 leaves | Impossible. Its ledger has no kinds or callers, and a tombstone has no name or tenant |
| Keep version 4 from leading | Not built. Failovers would stop whenever the one upgraded controller is down |
| Answer a call only once its record is in the store | Not built. Calls would stand still for the two minutes in which feeds give way to a mass failover, and whenever a feed cannot be written |

Actors that outlive the gap lose no use, as their totals are in their heads.
