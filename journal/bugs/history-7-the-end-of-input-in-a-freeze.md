# history-7: `exec -i` hung for good if its input ended during a freeze

**Found by** an independent tester who checked a record of clients' calls against the promises.

**How it showed.** The actor was frozen for some seconds, as its worker had no lease, and ran on. `wc -c` never got the end of its input.

**Cause.** The worker ignored the failure to close the input, taking any for the actor's leaving. It did the same with a signal on the stream, and with the hang-up of a command whose caller had vanished.

**Fix.** Each is tried again until it succeeds or the instance ends.

**Cost.** None.

**Tests.** `TestTheEndOfInputAndASignalOutlastAFreeze` and `TestAHangUpOutlastsAFreeze` fail without the fix.

**Attempt to break it,** by an independent tester. The first case passed, and so did that of the hang-up in a freeze (history-8). The new tests passed 30 and 200 times on a loaded machine. It held.
