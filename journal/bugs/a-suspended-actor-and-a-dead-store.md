# A call on a suspended actor waited long for a store that was down

**Found by** an independent tester of [the fix for record-5](record-5-repetition-at-rest.md). No release had it.

**How it showed.** With two store nodes killed, `exec` on a suspended actor failed after 80 s, and blamed the worker. 3e6ac60 refused it at once.

**Cause.** The controller repeated its question about the saved commands as if the actor were moving. With paused store nodes one attempt takes 25 s, which is long enough to renew that patience each time.

**Fix.** After 10 s, a worker's next failure to read them ends the call with `deadline_exceeded`, as with other calls that the store fails. The message says that the actor is suspended. Beside paused nodes that took 25 s.

**Not chosen.** The refusal at once. It is final, and an earlier try of the call may stand.

**Cost.** A call that has waited a minute for its turn to read saved commands gets the same code. Its message blamed the store too, and now says that too many calls are waiting. `TestACallThatGetsNoPlaceSaysSo` has the worker's part, and fails without that.

**Test.** `TestACallOnASuspendedActorBlamesAStoreThatIsDown` fails without the fix.

**Attempt to break it,** by an independent tester. It held. With two store nodes killed, 31 calls at once each got `deadline_exceeded` within 14 s. Once the store was back, the same request ids got their true answers, and the command had run once.
The test passed 16 times.
