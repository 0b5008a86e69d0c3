# check-16: a drain failed for a connection that was lost before it began

**How it showed.** The story `upgrade`, seed 11612, on 0dbd452. An egress node was killed, which reset a connection. Eleven seconds later the drain of that actor's worker ended with "connections were lost". It had lost nothing.

**Cause.** A worker tells of a lost connection for a minute. A first attempt at a drain passes over those that it finds at its start, and a repetition cannot. But the attempt asked whether it was a repetition after it had stored its own mark, so it always was one.

**What failed.** Asking before it stores anything was not enough. Someone who did not write that found that a loss between the call's start and the look at the worker, which an outage can make long, was then passed over: a false success.
They also found that a repetition was not known as one at a worker without actors.

**Fix.** The leader notes when it first hears of each loss. A drain passes over only those from before its call began, and a repetition over none. Nobody else has read this second form.

**Cost.** None.

**Test.** `TestAnEgressNodeFails/a_drain_says_so` now drains the worker a second time. That failed without the fix. `TestALossKeepsTheTimeOfItsFirstReport` covers the time.

**Two more cases**, found by the fix's author by reading. A repeated drain still named the losses of the minute before it, and any drain those that a departing actor had in that minute on the worker where it landed. The first failed the call, and the second only listed the connection.
The first attempt now also passes over its residents' earlier losses on every worker, and stores the list with its mark, from which a repetition takes it.
The same test now takes the actor back with a drain, and repeats another with its request id. Both failed before.

**Attempt to break it,** by an independent tester, by reading and with five runs of the test. It is stricter than before: it still drains the first worker again, and now also demands that no connection is named.
By reading, a client whose connection to the API is older than such a loss is still told of it, and is not asked to repeat on a new one.
That [has been fixed](a-drain-on-an-old-connection.md).
