# A job that began as its actor fell asleep was never woken

**Found by** a model as tester of the calls.

**How it showed.** The store stalled for 9 s while an idle actor was saved, and a job began a long wait meanwhile. The actor slept with no time to wake.

**Cause.** The worker tells that time before the save. Its last look passed any job that was far off.

**Fix.** The last look also compares the time that is needed with the one that was told, and otherwise calls the suspension off.

The tester's script had stopped showing it, since its server's own timer now keeps the actor awake. The cause was still there.

**Cost.** Such an actor falls asleep at the next attempt.

**Test.** `TestAJobThatBeginsWhileDozingCallsTheSleepOff`.
