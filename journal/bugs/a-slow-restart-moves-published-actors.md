# A slow restart moves a worker's published actors

**Found** when the stand-in workers of `test/clustertest` were moved from bare tunnels to streams. Three tests of slow restarts then found their actors on the other worker, with their state whole.
The first guess was a fault of the stand-ins. But a test with one request during the restart failed with bare tunnels too, so the tests had only been hiding it: a gateway does not try to resume a bare tunnel, and so never found the worker away.

**Cause.** A gateway reports a worker that it has not reached for 8 s, and the leader moves the published actors off one that no gateway reaches. An announced restart may take 30 s.
Any open connection or new request has the gateway try the worker, so a restart of over 8 s emptied it just as it came back.

**Fix.** `Hide` passes over a worker until the time for its announced restart is over, and for 3 s more, in which gateways try it again and tell of that.
That mended only one of the three tests. A worker also renews without listening while it lets go of its actors, for up to a minute, and while it looks for them, for up to 30 s; neither need show in the store.
So those renewals say `restarting`, which excuses the worker in the same way. A leader of version 4 ignores the field.

| Option | Why not |
|---|---|
| The gateway gives up on idle connections | A new request has the same effect |
| Excuse a worker for some time after each new lease | The leader itself replaces the lease of a hidden worker that takes no command, and would put off its own remedy |
| Excuse it only until it renews again | It renews before it has found its actors, and listens only after that |

**Cost.** If gateways cannot reach a worker that has come back, its actors leave up to 33 s after it stopped, not 8 s. The same holds for a worker that hangs as it ends, until it gives up its lease.

**Test.** `TestARequestThatWaitsOutASlowRestartMovesNoActor` fails without the first part. With streams, `TestAWorkerHoldsItsLeaseForAsLongAsItsStopTakes` and `TestARestartThatIsSlowToFindItsActorsLosesNothing` fail without the second. The options above were only reasoned about.

**Attempt to break it, by a model that had not written the fix.** A real worker was kept away after SIGTERM, under five requests a second to a counter. No request failed.

| Leader | Away | Result |
|---|---|---|
| This release | 10 s, 25 s | The actor stayed, in its epoch. One request waited for 12 s and for 26 s. |
| | 35 s | It failed over; one request waited 33 s. |
| | 12 s, and then cut off from the gateway | It moved 36 s after the signal, and lost nothing. |
| 235eed42 | 12 s, 22 s | It failed over after about 6 s, and once repeated a number. That release allows a restart only 5 s. |
