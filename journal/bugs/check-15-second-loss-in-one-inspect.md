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

It came once in 1,234 failovers, and was found by the promise check itself.

**Fix.** The rule passes over an answer that tells of the end of the new epoch itself. That takes all of these: it names that epoch's worker and a generation which that epoch committed, a fault explains the end, and the epoch never answers again.

**Test.** "it shows the next loss" in `TestVerdicts` fails without the fix. The four rows after it each drop one condition, and are still judged broken. The record of seed 11603 was not kept, so it was not judged again.

**Attempt to break it,** by an independent tester. The rule lets pass only answers that name the new epoch's own end, and the script moved to its own file unchanged. Dropping each condition in turn failed a row, except for the commit's epoch. "That names an earlier epoch's generation" now covers that.
