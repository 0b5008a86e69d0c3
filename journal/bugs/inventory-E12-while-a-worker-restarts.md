# inventory E12: what an actor meets while its worker restarts

**How it showed.** The worker's process answers name look-ups, so while it was away the kernel refused them, and resolvers gave up at once.

**Fix.** The rules drop those refusals, so a resolver asks again. A repeated query is translated to the port that the first was, so every worker takes port 22503 of the actors' gateway if that is free.

**Cost.** Such a look-up takes the resolver's timeout, 5 s with glibc. Sockets that outlive the worker would be quicker, but need a process that holds them at all times; that was not tried.

**Test.** `TestALookUpWaitsForTheNextWorker` fails without the fix. The first test wanted an answer with no worker at all, which nothing could give.

**The rest has no new test.** Reads of `/proc/PID/stat` and of blocks that are not yet loaded only wait, and give no error. A worker that is killed while one of its own threads waits for a block [ends that volume](../block-server.md), and the actor goes on from its last generation.
