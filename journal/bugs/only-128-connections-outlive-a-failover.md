# Only 128 connections outlived a failover

Found by a model as tester: of 200 idle connections, 72 were reset, though they met the manual's conditions.

A cut noted only the 128 most recently active, to bound its pause. I removed the bound, thinking only of the 1,024 outbound ones that an actor can have.
A model as tester then held 1,800 inbound WebSockets: the median pause rose from 29 to 108 ms on a busy machine, which breaks a weightier promise. The bound is back, at 1,024.

`TestHundredsOfIdleConnectionsOutliveAFailover` fails without the fix.

Cost: by that measurement, about 40 ms more of a pause at the bound. Beyond it the bug is open. A cure must skip the sockets that have not changed since the last cut.
