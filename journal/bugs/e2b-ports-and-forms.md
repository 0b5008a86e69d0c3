# Requests to E2B's sandboxes failed beside a pause, or without the controllers

**Found by** a model as tester of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| With `autoResume`, requests during a pause got 503 | A gateway asked for a resumption only as a request arrived | It also asks while it holds one |
| With the controllers down, a second gateway did not know a published port | It learned host names only by asking | Routes carry the hash of the ID |
| Requests that woke a sandbox together gave it 20 more minutes | One took another's allowance for the start as the timeout | That allowance is no more than a waking gives |
| Of a form with two files for one path, the first was lost behind 200 | Each was written there | The second is refused, as at E2B |

**Cost.** A resumption after a timeout that takes over five minutes, and longer than the new timeout, ends in another pause.

**Tests.** `TestARequestThatMeetsAPauseResumesItsSandbox`, `TestASandboxsPublishedPortOpensWithoutAController` and `bad` of `TestProtocol`. The longer timeout is a race, and was checked only with the tester's script.

`TestRequestsThatWakeASandboxTogetherKeepItsTimeout` came later. It stops each resumption where a second request can meet it, and so needs no race.
