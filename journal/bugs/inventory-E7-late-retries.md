# inventory E7: a failed cut is not tried again for a minute

**Showed** as ages of 27 s at p99 on busy workers.

**Cause.** Failed routine cuts may stop an actor for 250 ms and then for 1% of its time. So one second of failed pauses put off the next by 75 s, and a call that got no answer for 10 s by 16 minutes, however soon the obstacle had passed.

**Fix.** No wait is longer than 10 s or twice the time for which cuts have been failing. During a longer wait that slow stops have caused, a stop with the shortest limit is tried every 10 s.

**Cost.** An obstacle that lasts, and whose failed pauses take over 100 ms each, gets up to four more of them. Those short stops add 0.5% of the actor's time.

**A disk that did not flush** was left at first, as a model that read this noted. After an hour of it, the policy saved the actor 15 minutes after the disk's return. Such a wait is now probed too, with a flush of 80 ms, which adds 0.8% of the actor's time. `TestADiskThatLongFailedToFlushIsSoonFoundToBeBack` fails without that.
An injected call that gets no answer has no short form. After minutes of those the wait is still a hundred times the pause, which is the promised 1%. A requested checkpoint does not wait.

**Tests.** `TestLongFailedPausesPutOffNoRoutineCutForLongerThanTheyWarrant` and `TestAThreadThatWasLongLateIsSoonFoundToBeBack`. `TestFailedCutsStopAnActorForAtMostAFiftiethOfItsTime` demanded the 75 s: it now allows the four pauses, and no longer counts one that begins after its ten minutes.

**Attempt to break it.** A reading found no way for a probe or the bound to put off a cut for longer than before. It led to [another bug](stop-limit-outlasts-checkpoint.md).
