# A steady reader's upload was reset after its job's exit

**Found by** a tester of the rebuilt proxy and the hub's gate, which had caused it.

**How it showed.** A job uploaded some megabytes to a slow server, under a rule or on a cluster of `stet up`, and exited. The connection was reset 30 s later, although the server was reading. With `--direct`, `wait` succeeded then, and `down` dropped the rest.

**Cause.** A worker sees a far end's progress only as bytes leave it. The proxy's sockets and the hub's had buffers of megabytes, so all had left at once. That had not mattered while both acknowledged a connection's end too early.

**Fix.** Those buffers are small and fixed. Under a rule the relay's own socket holds that much less.

**Cost.** One upload through the hub reached 80 to 90 MB/s against 125 to 171, on a busy machine. Half the buffer gave 47 to 60. Other clusters have no hub.

**Left.** With `--direct`, a reader of under 5 kB/s or so can still be behind the hub after 30 s, when `wait` succeeds. See `direct-wait-confirms-a-crawling-upload.sh`.

**Tests.** `TestALinkTakesLittleMoreThanTheServerHas` and `TestTheHubTakesLittleForAStalledFarEnd`.
