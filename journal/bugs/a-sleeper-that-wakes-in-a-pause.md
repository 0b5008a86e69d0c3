# What a sleeper does in a pause outlasted the spoilt attempt

A stop [leaves sleeping threads alone](../sleeping-threads.md), and the attempt is thrown away if one has run. That is enough only if nothing of the attempt is kept, and the thread saw nothing of it.
Three places broke that. Each has a test that failed without its fix. None was seen on a cluster.

| What | Fix | Test |
|---|---|---|
| A cut counts what a socket has written, and then reads the end of its send queue. A write in between shifted those bytes. The relay [keeps them for later cuts](../connections-through-failovers.md), so after a failover a durable connection would have sent wrong ones | The count is taken again after the read. If it differs, no bytes are given | `TestUnsentBytesAreRightEvenIfASleeperWritesInThePause` |
| A sleeper counted as sheltered if its timeout was 120 ms from the *start* of the pause. In a longer pause it could run while a queue was emptied or a socket was in repair | A shield also needs every timeout to be 30 ms from now | `TestNoShieldIsRaisedOnceAPauseHasOutlastedASleep` |
| A volume noted the reads that had begun as settled, although a thread that had woken might have one under way. The next cut would then not [wait for its pages to be dirtied](../writes-without-a-fault.md) | The note counts once its cut is committed | `TestACutThatIsGivenUpSparesTheNextNoWait`. It shows the skipped wait, and not a lost page |

The first test began with a timeout as the cause of the wake, which is how the second fault showed: the shield should have refused. It now uses a signal from the host.

**Cost,** not measured: four more system calls for each send queue that is read, and another attempt for some pauses of over 90 ms.

The shield's margin is still one of time. If the worker stands still for 30 ms under a shield, a timeout can pass there.
