# A longer queue was acknowledged untried, and never restored

**Showed as** an actor that stayed `pending` after its host died. Its sandbox had made a socket under a raised `max_dgram_qlen` and lowered that again. A cut with 3 datagrams passed [its trial](trial-restore.md), and one with 25 was not tried.

**Causes.** A restore made sockets under the namespace's last settings, though a socket keeps what an earlier value allowed. And the shape took all counts below 32 for one.

**Siblings,** each a setting that is raised, used and put back: `igmp_max_memberships`, `somaxconn` and `ip_nonlocal_bind`. Putting one back only removes a trait, so no count had to grow for that cut to pass untried. An earlier fix had moved only *lowered* limits to the end.

**Fix.**

- A restore works under the laxest value of each saved setting, and sets the saved one last. That removed the rule about lowered limits.
- A Unix datagram socket copies its limit as it is made, and no call changes the copy. So the cut reads it from the kernel, and the restore makes each socket under its own. For an older generation the limit is the namespace's, or what the queue needs.
- The shape counts exactly what a setting bounds in one socket: datagrams, waiting clients and multicast groups.

| Other option | Why not |
|---|---|
| Make all sockets under a high limit | A full queue would stop pushing back on its senders |
| Count everything exactly | Only reasoned about: a growing tmpfs or a build would be tried at nearly every cut, and each trial delays a commit by 0.3 s or more. Limits on processes, namespaces, watches and a tmpfs's size already come last in a restore |

**Cost.** About a dozen more injected calls for each network namespace, and three for each datagram socket in one. A loop of pipelines was tried at 5 of 40 cuts, as before.

**Left.** `optmem_max` is not saved. A socket with more groups than its usual value allows, over 2,000, is refused by the trial. The trial's tests now use that state, since their old one restores.

**Tests.** `TestLostRights/queue_limits` and `limits_put_back` in `engine/nest`. `TestACutThatCannotBeRestoredIsRefused` now adds one group to a cut that has passed.

## Attempt to break it

The exact counts cost a trial only at each new highest count. A server in bubblewrap with 100 clients, a varying backlog and a busy datagram socket was tried 9 times in its first 109 generations.
