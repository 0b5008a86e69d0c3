# `inspect` showed no URLs after the controllers have lost their index, until a gateway is heard

**Found by** an independent tester of the promises, in a random run.

**How it shows.** All controllers lose their disks while every gateway is away. `inspect`, `run` and `fork` then give an actor with published ports and no `urls`. The same URLs are back with the gateway.

**Cause.** Only the gateway and the index know where URLs begin. A new leader waits 3 s for a gateway, and then answers as in a cluster that has none.

**Fix.** The leader keeps a copy of that gateway's entry in `access/gateway`, which no worker's key can write. It counts only while no gateway is a member, so the first one heard replaces it. `node rm` of the last gateway empties it.

**Options.** To wait or fail would hold up every cluster that has no gateway. A flag `urls_unknown` would be true for ever in those, and leave the caller without the URL.
An earlier objection to the copy was that it can be stale. It is so only if the gateway changed under a leader of 235eed42, or in the last second, and then the index was lost while all gateways were away. The index has that fault too, whenever a gateway's `url` changes while it is down.

**Test.** `TestANewIndexShowsURLsWithoutItsGateway`.
