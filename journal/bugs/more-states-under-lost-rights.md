# More states of confined and traced processes came back wrong, or not at all

**Found by** models as testers, and the first two by a new generator, `test/fidelity/generator/testdata/rights.py`. Its processes take hold of things, give up rights and fork in a seeded order. Of its first 350 families, 11 were never restored, all for those two causes.

| Showed as | Cause | Fix | Test in `engine/nest` |
|---|---|---|---|
| No restore, after a semaphore's last user had entered another IPC namespace | It was made to use the semaphore again, to be its last user | Only the namespace's members are. Init is then the last user. | `TestLostRights/left_semaphore` |
| The same, if it had an undo value for a set of the same id there | The value was taken for the outer set's too | The same | The same |
| A restore that blocked for ever under a low `somaxconn`, or failed under a low `igmp_max_memberships` | The limit was back before the clients were accepted and the groups joined | Lowered limits come last | `TestLostRights/low_limits` |
| No checkpoint after a restore, with `/dev/tty` under Landlock | The confined leader opened it, and so it lost the right to `ioctl` | It then comes back under its name in `/dev/pts` | `TestLostRights/own_ioctl` |
| Each checkpoint emptied a queued signal of a thread that a debugger held at a real-time one | The signal that leads it back to its stop went to the end of the queue | The thread takes the others and queues them again behind it | `TestDebuggers/queued_signals` |

**Cost.** Two more injected calls in a pause for each such signal.

**Left.** A socket copies `max_dgram_qlen` as it is made, so that limit cannot come last; a queue that is longer than it is refused by [the trial](trial-restore.md). A thread that is at its limit on queued signals has no room for the extra one, and still loses a value. The generator also showed that `F_GETFL` can gain `O_LARGEFILE` or `O_NOFOLLOW`, which mean nothing once a file is open; it ignores those two.
