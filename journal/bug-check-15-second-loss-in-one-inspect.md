# check-15: the judge holds a later loss against an earlier one

**How it showed.** Seed 11603 failed "inspect shows each loss": epoch 87 of the `large` actor lost work on worker-3 and went back to generation 686, and `inspect` named worker-4 and generation 690.

**Cause.** The product was right. There were two losses in five seconds.

| Seconds | What happened |
|---|---|
| 622.5 | worker-3 is killed. Epoch 88 begins on worker-4 from generation 686, and first answers at 624.7 |
| 623.1 to 625.4 | An `inspect` names worker-3 and generation 686 |
| 625.6 | worker-4 hangs during a suspension. That fails at 627.3, and names worker-4 and generation 690 |
| 625.9 to 631.3 | An `inspect` waits through a restart of all controllers. It gives `starting`, still epoch 88, and the second loss |

`lossesShow` takes the first `inspect` that begins after the new epoch's first answer, and wants the earlier loss if it still has that epoch. But an epoch stays until its successor starts, and `last_loss` is only the last.

**Not fixed.** The rule was left as it is for the final runs, so the record still fails. It should pass over an answer that tells of the loss of the new epoch itself, if a fault explains that.
It came once in 1,234 failovers. It needs a second loss before the first `inspect` after a failover has answered. `go test ./test/check` has the same rule, but tells one story at a time and lets the cluster mend between them.
