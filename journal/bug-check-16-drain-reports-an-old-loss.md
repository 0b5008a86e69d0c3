# check-16: a drain failed for a connection that was lost before it began

**How it showed.** The story `upgrade`, seed 11612, on 0dbd452. An egress node was killed, which reset a connection. Eleven seconds later the drain of that actor's worker ended with "connections were lost". It had lost nothing.

**Cause.** A worker tells of a lost connection for a minute. A first attempt at a drain passes over those that it finds at its start, and a repetition cannot. But the attempt asked whether it was a repetition after it had stored its own mark, so it always was one.

**Fix.** It asks before it stores anything.

**Cost.** None.

**Test.** `TestAnEgressNodeFails/a_drain_says_so` now drains the worker a second time. That failed without the fix.

**Left.** By reading, a repeated drain still names the losses of the minute before it, and any drain those that a departing actor had in that minute on the worker where it lands. The drain then fails although it lost nothing.
