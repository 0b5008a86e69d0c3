# clients-11: after `rm` or `suspend`, far ends behind an egress node waited two minutes

Found by an independent tester of the clients.

**How it showed.** Of 10 far ends, none was reset within 10 s of a removal, and one of a suspension. All were after 120 s.

**Cause.** The instance ends before its connections do. A session whose socket woke in between found it silent, and told the egress node to wait, as for a lapse of its lease. No session was then left for the reset.

**Fix.** When an instance ends whose connections were running, and so were not packed for a move, its worker dismisses that epoch at the egress nodes, as a replacement would. A worker that is itself stopping does not.

**Cost.** One request to each egress node at each such end, off its path. One of 3e6ac60 ignores it.

**Test.** `TestTheEndOfAnInstanceEndsTheWaitOfAnEgressNode` fails without it.

**Without an egress node.** The same tester saw a forwarded connection outlast a suspension that was followed by a resumption. By reading it is the same pause, and the forwarder then takes the later epoch for an heir.
The worker now also calls the forwarder for each such stream, and resets it. `TestTheEndOfAnInstanceEndsTheWaitOfAForwarder` fails without that. The tester's own run was not repeated.

**Attempt to break it,** by an independent tester. It held. Ten far ends, half of them writing, were reset at once in each of seven sequences of moves, restarts, suspensions, rollbacks and removals, with an egress node and without.
A resumed actor could connect again. Healthy outbound connections lost nothing through moves, drains and restarts, also beside nodes of 3e6ac60.
