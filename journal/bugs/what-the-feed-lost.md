# What the feed lost

The [feed](../usage-feed.md) was built with three known losses. One is fixed, one is narrowed, and one stays.

## A lost tip: fixed

A damaged tip stopped its tenant's feed, and the notes piled up in etcd. The remedy, to delete it, was worse: the test showed the next record numbered 1 after 3,327, so cursors were used again and segments would be overwritten.

| Option | Outcome |
|---|---|
| Go on after the last segment | Rejected. A reader may have seen the lost records, and would then skip as many new ones unawares. |
| Keep a second copy of the tip | Not built. It doubles the writes, and since the copy may be a swap behind, a gap is needed all the same. |
| **Rebuild it from the segments, and skip the 1,280 numbers that it can have had** | Kept. Readers meet the error of a lost segment, which names the cursor to go on from. |

An empty segment marks the gap's end, or a second loss would skip to the same number. A writer that finds no tip lists the segments, which costs one listing for each new tenant.
A short feed has only its tip, so a new leader cannot tell its deletion from a new tenant. A tip for which the store answers only with errors counts as an outage.
`TestAFeedGoesOnAfterItsTipIsLostAndTellsOfTheGap` failed in all six cases before. It uses a store in memory.

## Over 1,000 notes: narrowed

Those stayed in the leader's memory until the feed had them, which in a mass failover takes up to two minutes.

| Option | Outcome |
|---|---|
| Index all at once | 50,000 notes took 1.3 s, twice, on one embedded etcd on a busy machine. Between zones it would be several times that, in the queue that grants leases. |
| **Send the rest 100 at a time, each step after the last has committed** | Kept. A lease waits for one step at most. A note that the feed has taken meanwhile is never sent. |

The window is now the time that etcd needs for the backlog: 500 commits for 50,000 notes. No failover of that size was run with it.
A drain could close its part by indexing its notes before its cordon, but a repeated call would then note each actor twice. That was not built.

## An idle actor's last minutes: open

The counters die with the host, and an idle actor commits none. In the known test it runs for 29 minutes and is billed for 15. These were weighed by arithmetic, and none was built:

| Option | Against |
|---|---|
| An idle actor swaps its head each minute | 1,500 writes a second for 90,000 idle actors, and a minute is still lost |
| A record each minute | 15 times the records, so 33 million would hold under four hours of 150,000 actors |
| Count on to the lease's last renewal | An estimate, which can bill too much. It gives no processor time or bytes, and a leader that dies with the zone takes that instant along. |

The last is the one to try, for `running_seconds` alone. Until then the error is in the tenant's favour.
