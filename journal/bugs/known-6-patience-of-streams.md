# `exec` gave up although it reconnected

**How it showed.** With the worker restarted every 6 s, `exec` failed at the first break after 30 s.

**Cause.** Only an attempt of over 10 s renewed the patience. The packages' streams and the controller's own retries (75 s) had the same rule.

**Fix.** In all three clients a stream's attempt that has had a message renews it. In the controller, so does one that lasted a second other than in connecting. A client's `logs -f` of a silent actor still counts only attempts of 10 s.

**Cost.** None.

**Tests.** `TestAStreamThatIsServedNeverRunsOutOfPatience` and `TestAPursuitLastsWhileItIsServedAndNotWhileItIsCutOff`; both fail without the fix. The case passes.

**Attempt to break it.** The case passes again. Both packages now have a test, "a stream that is served never runs out of patience", and each fails without its fix.
