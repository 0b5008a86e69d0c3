# A failover reset durable connections beyond 400 MiB of waiting bytes

**Found by** a model that held the manual's limits against its promises. 120 uploads with send buffers of 4 MiB showed it.

**Cause.** The bytes lay in the engine's state, which must stay under 512 MiB, and connections that found no room were left out in silence. `tcp_wmem` held back no program that had set `SO_SNDBUF`.

**Fix.**

- Bytes beyond 128 MiB go into the space `net/output`. Their sockets are in a list of their own, so an older worker resets them, and does not restore them empty.
- Beyond 64 connections `tcp_notsent_lowat` holds senders back, whatever their buffers.
- Only the worker's memory now bounds a cut, at an eighth and at least 1 GiB. Beyond that the checkpoint fails by name.

Failing at 400 MiB was set aside. Only a commit lets bytes leave, so one broadcast to 2,000 healthy clients could have hung an actor for good.

**The same mistake elsewhere.** A peek stops at an urgent byte, so such a connection's output was left out too. The peek now goes on with `SO_PEEK_OFF`. Where the kernel lacks that for TCP, and for a closed socket whose bytes do not come within a second, `last_error` names the connection. A refusal there might never end.

**Tests.** `TestDurableConnectionsWithLargeBuffersOutliveAFailover`, `TestACutFailsByNameIfADurableConnectionFindsNoRoom` and `TestACutSavesWhatFollowsAnUrgentByte`.

**Cost.** A cut can take more of the worker's memory. Each still stores all waiting bytes again.
