# `stet down` dropped an upload that `wait` had confirmed

**Found by** a tester of 13a1cdef.

**How it showed.** On a cluster of `stet up`, a job uploaded 600 kB to a slow reader and exited. `wait` and `down` succeeded, and the reader got a fifth and a reset.

**Cause.** The hub ends the cluster's TCP in a stack of its own, which acknowledged a megabyte and the FIN before the far end had them. Nodes take that for the far end's word.

**The same kind.** The hub saw a reset only when it next read. While it waited for a slow far end, a dead instance's upload went on after the failover. The case for that upload under a rule still failed once in two runs after the proxy's fix, which is how this showed.

**Fix.** A gate before the stack keeps each FIN back until the far end has acknowledged the hub's own. A reset ends the far connection at once if that has unsent bytes, and otherwise in its turn, so that a last request before a reset still arrives.

**Rejected.** Having `down` wait for the hub: `wait` would still confirm an upload that the far end then refuses.

**Left.** Bytes before the end are still acknowledged early. So a far end that speaks before it has read them counts as having had them, if the connection is then lost before its end.

**Tests.** `TestTheHubAcknowledgesAnEndOnlyAfterTheFarEnd` and `TestAResetOvertakesWhatTheHubHoldsForAStalledFarEnd`.
