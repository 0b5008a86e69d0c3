# A drain failed a move that had chosen its worker

**How it showed.** In the checker's seed 16005, a move that named no worker failed with "worker-1 could not take it: it is cordoned", with no fault near. The actor ran on, and lost nothing.
The leader had chosen worker-1, and a drain of that began while the target was fetching. The story `namesake` drains a worker before it injects anything, so the judge had no fault to excuse the failure by. Most other drains are near one.

**Cause.** Any failure at the target ended a user's move, unless the target was away. A cordoned worker rightly refuses the last cut, but two others would have taken the actor.
By reading, 235eed42 does the same. A fleet that drains 60 workers at a time would meet it often.

**Fix.** A move whose target has failed and now drains looks for a worker again, within the 10 s that it already had for a restarting target. A move that named the cordoned worker then fails at that second look, and says why.

**Options, on paper.** To try again after every failure of a target would stop the actor once more for each, and hide a restore that can never succeed.
To let the cordoned worker finish the move would give its drain one more actor to move off.

**Test.** `TestAMoveGoesElsewhereIfItsTargetIsDrainedMeanwhile`, in the simulator. Without the fix it gives the same error.
