# Two tests that failed by chance

Each failed once in a full run at a load of 150. In both the product was right and the test was wrong.

## `TestCallsLeaveAFailingEndpoint`

**How it showed.** "The failing endpoint got 2 calls."

**Cause.** A read that has no answer after 20 ms also goes to a second server, and the loser is called off. The client had never heard the first server fail, so it asked that one again.
With a server that takes 50 ms to fail, the test failed on demand.

**Fix.** The test first reads from one server at a time until a call has failed. None of the 50 ordinary reads after that may reach that server. It passes with the slow server too.

## The cross-check of sleeping threads, in `TestState/waits`

**How it showed.** A cut had read a sleeper in a timed `futex`. The cross-check stopped it, and found `ETIMEDOUT` in its registers.

**Cause.** The pause took 170 ms, and the timeout came between the last look at the thread and its stop, before it had a processor again. A real cut that stops a sleeper so near its timeout is repeated.
The cross-check, which only tests run, cancels that rule so that it can compare anything at all. The window is a few microseconds wide, and was not forced.

**Fix.** The cut is repeated, and cross-checked again, if a sleeper's call has really returned and its timeout or a packet explains that. Any other difference still fails.
