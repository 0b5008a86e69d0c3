# history-5 and history-6: a worker's restart doubled a signal, or dropped it

**Found by** an independent tester who checked a record of clients' calls against the promises.

**How it showed.** With a `SignalCommand` always under way, 2 of 10 kills of the worker delivered one signal twice (history-5). At 3 of 20 planned restarts a call succeeded and sent nothing (history-6).

**Cause.** The request was recorded after the signal, and after init had been let go. A cut could fall there too, so a failover could double it.
And the engine took the end of its own watch on a command, which a worker that leaves brings about, for the command's end.

**Fix.** The request is recorded just before and just after the signal, while no cut can fall. A repetition that finds only the first record gets `aborted`, and is told that the signal may have arrived. SIGKILL is simply sent again. The engine tells the two ends apart.

**Not done.** Init could make the record itself, which would turn that refusal into a success. It needs a new field in the sessions' slots, which every release reads.

**Cost.** A signal other than SIGKILL takes two of the places in which an actor remembers requests. With a call always under way, 4 of 25 kills of the worker gave `aborted`; all 4,916 signals arrived once. 25 planned restarts gave 11,838 successes and as many signals.

**Tests.** `TestASignalIsNeverDoubledByItsWorkersDeath` and `TestASignalIsSentThoughTheWatchOnItsCommandHasEnded` fail without the fix.

**Attempt to break it,** by an independent tester. Both first cases passed, with ten restarts each. The worker's side held, but the Go client's `Exec` repeated an `aborted` signal for ever: see [sdk-7b](sdk-7b-signals-beside-the-stream.md).
