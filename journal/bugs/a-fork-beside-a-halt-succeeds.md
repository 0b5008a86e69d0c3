# A fork beside `down` succeeded with a copy that had never run

**Found by** a model as tester, whose checker recorded the answer `suspended: the cluster is halted`.

**Cause.** `leader.Settled` takes a halt for rest. `run`, `import`, `move` and `rollback` waited in the same way; only `restart` did not.

**Fix.** All wait with `leader.Fulfilled`, for which a halt only puts the start off. They return once the cluster is up, or fail after 75 s and say why. `resume` and `rollback` are refused at once during a halt, as `run` and `restart` were.
Before, a `resume` in a halt failed and yet made the actor run at the next `up`.

**Not chosen.** Removing the copy: the controllers are about to stop, so the removal might not end either.

**Test.** `TestAForkThatAHaltOvertakesReturnsOnceItRuns`.
