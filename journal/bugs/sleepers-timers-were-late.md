# A sleeper's timers were late in three ways

**Found by** a model as tester, in plain use of `--idle-after`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `sleep 60` took 96 s if the sleeper was suspended and resumed | The suspension clears `wake_at`, by which a restore decided to advance the clock | The same swap stores `slept_until`, and the clock advances as far as that | `TestASuspensionKeepsTheTimeSleptBeforeIt` |
| Of two servers' timers of 45 and 60 s, the second took 103 s | Only the earliest punctual timer was known, and none outlived a sleep | Up to 64 are kept, and stored beside `wake_at` | `TestTheTimerOfEachServerEndsOnTime` |
| A timer of 60 s took 99 s after a wake at 33 s | Any start within 30 s of `wake_at` waited only 5 s for the timer | The timer is due 5 s after `wake_at` at the earliest, by the cluster's clock | `TestAnEarlyWakeKeepsATimerPunctual` |

**What failed.** The first fix forgot a later timer as soon as one look missed it, and a second tester saw 8 of 19 actors late.
A timer must now be missing for 5 s (`TestATimerStaysPunctualThroughLooksThatMissIt`).

**Not taken.** Storing only the last punctual end is simpler, but one long timer would then make every tick of another process punctual.

**Cost.** A wake for each such timer. Older releases pass over both new fields, and then behave as before.
