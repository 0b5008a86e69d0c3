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

## No margin of time

The second fix left a margin: if the worker stood still for 30 ms under a shield, a timeout could pass there. `TestNoSleeperSeesWhatAStalledErrandHasTaken` showed that with an errand that stalls. It showed the same for an `ITIMER_REAL`, which the margin did not even look at.

| Option | Verdict |
|---|---|
| A margin of minutes | It spares most pools of threads, but safety would still rest on a clock. Only reasoned about |
| Stop the timed sleepers as the shield is raised | With thousands that tick, some wake while the others are being stopped, and spoil each attempt. Only reasoned about |
| **Refuse the shield beside any timeout or alarm, and stop those threads from the start of the next attempt** | Built. The policy does so until 16 cuts in a row have wanted no shield, so a queue that stays costs one more attempt, once |

Every canonical terminal wanted a shield, since only a read shows the line that is being typed. The kernel's memory shows that there is none, so an empty terminal now wants no shield.
A sleeper that is stopped for a call had a like margin, for whether it might have woken on the way. Its timeout is now compared with the time after its stop.

**Cost.** Python threads in long sleeps, on four cores of a machine with a load of about 200. A cell has the median and the worst of 30 pauses, in ms.

| | 20 threads, before | after | 2,000 threads, before | after |
|---|---|---|---|---|
| No terminal | 2.3 (6) | 2.1 (6) | 20 (36) | 20 (37) |
| An empty terminal | 6.0 (9) | 2.0 (15) | 23 (30) | 20 (44) |
| A terminal with an unread key | 5.1 (16) | 6.6 (29) | 21 (48) | **148 (238)** |

The last passes 100 ms, and is in the known issues. Copying more queues from the kernel's memory would spare it the shield.

A signal that an operator sends from the host still wakes a sleeper under a shield, as the first test does.

**Attempt to break it, by a model that had not written the fix: it held.** On a local cluster, 200 threads slept for 0.3 to 4.3 s at a time. After each sleep they polled a Unix socket with a descriptor in flight, a UDP socket and a terminal, all with unread data.
None found a queue empty in 60 checkpoints and three moves. No checkpoint failed, and the longest pause was 87 ms, at a load of about 200. A second terminal held only half a line, which looks empty to a poll, and kept it. The worker was not stalled in that run.
By reading, the keeper's two changed tests are as strict: the typed key only makes them reach the keeper as before, and no check has changed.

## A call that ends as it is stopped

**Found by** one failure of `TestCutsRefuseNoAttachToAChild` in CI. The cross-check stopped a sleeper in `wait4`, and found that the call had returned a child.

**Cause.** A sleeper that is needed for a call is stopped in the pause. It counted as unchanged if it had been switched once and stood at the same instruction. But the interrupt makes a call look once more, and a call that succeeds then passes both checks.
A child is a zombie a moment before its parent is woken, which is the likely way there in CI. The cut would have held both the zombie and a parent that had reaped it.

**Fix.** Such a sleeper must also have a result that means "interrupted". Otherwise the attempt is spoilt.

**A wrong step.** The cross-check has a like rule for timeouts and packets, and I removed it as a copy. It is none: it runs after the stop has been hidden, which ends a sleep whose time is up. `TestACutMakesNoSleeperMeetItsFilter` then failed once, and the rule is back. A real cut is spoilt by such a timeout anyway.

**Test.** `TestASleeperWhoseCallEndsAsItIsStoppedSpoilsThePause` makes the moment last: `setpgid` moves a zombie into the awaited group, which wakes nobody. It failed ten runs of ten without the fix.
