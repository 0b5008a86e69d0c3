# Only 128 connections outlived a failover

Found by a model as tester: of 200 idle connections, 72 were reset, though they met the manual's conditions.

A cut noted only the 128 most recently active, to bound its pause. That bound is gone, with the clock that it needed. An actor has at most 1,024 outbound ones.

`TestHundredsOfIdleConnectionsOutliveAFailover` fails without the fix.

Cost: the pause reads each further relayed socket's options and position. That was not timed.
