# Only 128 connections outlived a failover

Found by a model as tester: of 200 idle connections, 72 were reset, though they met the manual's conditions.

A cut noted only the 128 most recently active, to bound its pause. I removed the bound, thinking only of the 1,024 outbound ones that an actor can have.
A model as tester then held 1,800 inbound WebSockets: the median pause rose from 29 to 108 ms on a busy machine, which breaks a weightier promise. The bound is back, at 1,024.

`TestHundredsOfIdleConnectionsOutliveAFailover` fails without the fix.

Cost: by that measurement, about 40 ms more of a pause at the bound.

## The bound is gone

Much of that time went into reading some fifty options of each socket, one socket after another. Up to eight threads now share that, and a cut notes every connection. `TestOverAThousandIdleClientsOutliveAFailover` failed before.

| Idle clients | Median pause with the bound | Now |
|---|---|---|
| 950 | 57 ms | 34 ms |
| 1,900 | 74 ms | 74 ms |

These are of 14 checkpoints each, on five cores of an overloaded machine. **Cost:** beyond 1,900 the pause is longer than before, by about 25 µs a connection if the lines go on.

Reusing an idle socket's options was set aside, since nothing tells of a `setsockopt`.
