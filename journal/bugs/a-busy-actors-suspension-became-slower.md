# A busy actor's suspension became slower

**Found** when the fixes to 13a1cdef [were timed](../testers-of-version-7.md#what-the-fixes-cost): 1.23 s against 1.00.

**Cause.** A suspension took rounds as a move does, two at least for a busy actor, and each now [passes through the spool](../departing-last.md).

**Fix.** It takes one round. That shows that the store works, and carries the bulk while the actor answers. Nobody waits for the actor to run again, so a shorter last cut gains nothing.

An agent of 400 MiB that rewrites 100 MB/s was suspended three times in each run, on four cores of a machine with a load of over 100. The builds took turns.

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 13a1cdef | 1.50, 1.57, 1.91 | 1.56, 1.90, 2.43 | 1.25, 1.45, 1.54 |
| With one round | 1.11, 1.43, 3.34 | 1.23, 1.40, 1.77 | 1.16, 1.17, 2.30 |

Two earlier pairs of four suspensions had medians of 2.3 and 2.2 s for 13a1cdef, and 1.8 and 2.2 with one round.

**Cost.** The last cut carries all that has changed during that round, so a restart stops a busy actor for longer than when its rounds shrank.

**Test.** `TestASuspensionTakesOneRound`.
