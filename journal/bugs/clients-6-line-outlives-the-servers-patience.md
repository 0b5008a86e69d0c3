# clients-6: the gateway reused a connection that its server had closed

**Found by** an independent tester of the clients.

**How it showed.** With durable replies, a busy actor and a server that keeps idle connections for 2 s, a third of a client's requests got 502 with no fault.

**Cause.** The gateway counted its 1.5 s from the reply's arrival, and the server from when it wrote the reply, a checkpoint earlier. The server's close waits for a checkpoint too. A client that reads slowly opens the same gap without durable replies.

**Fix.** The 1.5 s count from the start of the request, which no reply precedes.

**Cost.** After a request that takes 1.5 s or more, the next gets a new connection to the actor.

**Test.** `TestALineIsIdleFromItsRequestOnHoweverLateTheReplyCame` fails without the fix.

**Attempt to break it,** by an independent tester. The case passes, and reading the change gave no lead.
