# check-4: a listing at the end of a leader's term knew no generation

**How it showed.** In the promise check, a `List` that was waiting for workers when its leader yielded succeeded with every generation unknown, although the store was sound.

**Cause.** The term's end cancels the call's context, so each read of a head failed at once, and was reported as an unknown generation.

**Fix.** `List`, `Inspect` and every call that concludes with an actor fail with `unavailable` then, so the client asks the next leader. It costs nothing.

**Test.** `TestACallThatOutlastsItsLeaderIsAnsweredByTheNext` in `test/clustertest` fails without the fix.

**Attempt to break it.** A second look read each caller of `describe`. The status page fails as the calls do, and keeps nothing. The dating of a loss can err at a term's end, but only towards an error, which then becomes `unavailable`. Nothing broke.
