# A call that the store failed had the code `unknown`

**How it showed.** In the promise checker, with two store nodes away, `Run` failed with `unknown`, and its repetition with the same request id succeeded. Clients take that code for final.

**Cause.** Only a timeout of the store was given a code. Its refusals came through bare, from any handler.

**Fix.** The controllers' store marks each failure that is no answer, and the leader's interceptor gives those a code: `unavailable` until the call has lasted 10 s, and then `deadline_exceeded`.
`unavailable` alone would have Stet's clients repeat a slow call for as long as the outage lasts.

**Cost.** A store that refuses at once, as with wrong keys, now takes 10 s to fail a call.

**Test.** `TestACallOutlastsOnlyABriefOutageOfTheStore` failed before.

**Attempt to break it.** Someone who did not write it added the case that had shown the bug, `Run`'s read of the quotas, and it held: `TestARunOutlastsOnlyABriefOutageOfTheQuotas`. The marking hides no other method of the store, and leaves its answers as they are.
