# A sleeper kept only 64 timers on time

**Found by** a model that read the manual. In the test, a timer of 53 minutes behind 64 earlier ones ended after 102.

**Cause.** The head carries the ends of 64 timers over a sleep, and the later ones were forgotten.

**Fix.** It carries the first 63 and the last. After a wake with a full list, every timer that shows in the first 10 s and ends before that last one is punctual again. A tick can so be kept once more than it deserves.

**Test.** `TestMoreTimersThanAHeadCarriesEndOnTime`.
