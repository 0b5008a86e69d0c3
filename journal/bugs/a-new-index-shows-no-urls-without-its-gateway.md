# `inspect` shows no URLs after the controllers have lost their index, until a gateway is heard

**Open. Found by** an independent tester of the promises, in a random run.

**How it shows.** All controllers lose their disks while every gateway is away. `inspect`, `run` and `fork` then give an actor with published ports and no `urls`. The same URLs are back with the gateway.

**Cause.** Only the gateway and the index know where URLs begin. A new leader waits 3 s for a gateway, and then answers as in a cluster that has none.

**Not built.** To wait or fail would hold up every cluster that runs without a gateway, which the leader cannot tell from this one. A copy of the gateway's address in the store could tell them apart.
That is a new stored key, which `node rm`, a changed `url` and an older leader would each have to keep true, and a stale one would give a wrong URL where there is now none.

**Test.** `TestKnownANewIndexShowsNoURLsWithoutItsGateway`.
