# Requests that TCP delivered after a partition passed for new

**Found by** a model as tester, with partitions alone. TCP delivers a request seconds after the heal, even if its sender has given up.

| How it showed | Cause | Fix |
|---|---|---|
| An actor was removed 2 s into a lifetime of 12 s | The leader took the clocks in late renewals for the present | A clock that seems over 2 s behind its last reading counts only once it has run from there for 2 s |
| A confirmed label moved to a spoilt state | The worker obeyed a deposed leader's request | The request names the newest generation, and takes the label from no later one |
| A forced drain's order killed a later instance | `Kill` ignored its epoch | It spares a later instance that has run. A removal gives no epoch |

**Tests.** `TestLateRenewalsSetNoClockBack` and `TestAnOldLeadersRequestsTakeNoLabelAndKillNoLaterInstance`.

**Not taken.** `TCP_USER_TIMEOUT` only shortens the delay, and a new leader answers within 2 s.

**Cost.** A labelled checkpoint takes two more reads of the head and a round of etcd. A clock that is set back is believed 2 to 3 s later.

**Left.** A leader believes the first reading that it has of a node. A late call for a file or a command can still act again after a rollback.
