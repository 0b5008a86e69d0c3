# Half-closed connections died after a minute

Found by a model as tester, with no fault. After one side's shutdown and 70 s of silence, an actor's last line never arrived, and it exited with 0. With `--direct`, a reply never reached an actor that had shut down its side.

Actors' connections pass the host's NAT, which forgets a flow 60 s after its first FIN. Their flows now get a timeout policy from nftables, in which both half-closed states last five days, as an open one does. The host's settings and its own flows are untouched.

| Considered | Outcome |
|---|---|
| Keep-alives towards the actor | They would not help a direct connection. |
| Raising the host's settings | It would change the host's own flows. |
| The policy in the table `stet` | Each worker replaces that table, and the kernel takes a deleted policy from its flows. So it has a table that is never replaced. |
| The library's `Policy` field | It also sends defaults of its own, which shorten an open connection's time from five days to twelve hours, and writes to a global map. |

`TestAHalfClosedConnectionIsKeptLikeAnOpenOne` reads the flow's time from the kernel, for a direct, a passed and a relayed connection, after a worker's restart. Without the fix it finds 60 s.

**Broken by a model as tester:** a closed socket whose far end never closes left its flow for those five days, and 16,384 of them shut the actor out. I had taken that for a bearable cost. Once an actor has 4,096 silent flows, the worker now deletes those that have no socket. The test is `TestOnlyFlowsWithoutASocketAreSwept`.

Cost: workers need `CONFIG_NF_CONNTRACK_TIMEOUT`. One with over 4,096 flows lists them every 15 s.
A firewall's `flush ruleset` still gives the flows that exist at that moment the host's timeouts.
