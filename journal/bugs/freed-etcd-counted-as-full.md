# A new leader refused actors for an etcd that had just been freed

**Found by** a model, in one run of `TestFailoversOutlastEtcdsQuota` under load: the first `run` got "etcd is nearly full".

**Cause,** by reading. Under etcd's alarm every controller compacts. Only the first waits for that; the others are told that it is done, and count the history as live data.
If one of those then led, it refused new actors until its next look, 6 s later.

**Fix.** A measurement under an alarm does not decide whether new actors are refused.

**Test.** `TestHistoryThatAnotherControllerCompactsRefusesNoActor`.
