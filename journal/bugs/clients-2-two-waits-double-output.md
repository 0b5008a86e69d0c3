# clients-2: two waits on one Python handle doubled the output

**Found by** an independent tester of the clients.

**How it showed.** One task waited with a handler, and another for the result. A command that printed `1 2 3` gave both `1 1 2 2 3 3`, with exit code 0 and no fault.

**Cause.** Each wait opened its own stream, and all added to the handle's one copy of the output. A sibling: cancelling one asynchronous wait disconnected every other.

**Fix.** A handle has one stream, as in TypeScript. Whichever reader has nothing due fetches the next event for all, so an iteration that rests holds up no wait. Each keeps its own timeout, and a handler that two waits share is called once.

**Cost.** Output waits in memory a second time for an iteration that is neither continued nor dropped, while another reader goes on.

**Tests.** `test_waits_share_a_handle` and `test_a_cancelled_wait_leaves_the_others`, in `TestPackagesAndTheirManuals`, fail without the fix. The tester's script passes.

**Attempt to break it,** by an independent tester. The case passes. In 206 random histories of input, checkpoints, rollbacks and pauses, about half had two waits beside timed ones on one handle. Every result equalled a fresh reading.
