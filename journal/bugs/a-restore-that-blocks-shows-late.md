# A restore that blocked showed only after five minutes

**Found by** a model as tester, with a sandbox whose listener had more clients than its backlog allowed.

**Showed as** an actor that stayed `starting`. `status` counted it, and `cp`, `export` and `restart` reached its files, only after two tries of 141 s.

**Cause.** A call in a process that is being built had no limit but the step's.

**Fix.** No program runs that could end such a call's wait. One that is asleep after 10 s, and has not woken 5 s later, fails with `the call blocks`. A wait for a disk, a page or a processor is not such a sleep. So two tries take about 30 s, and a trial refuses such a state in 30 s and not 40.

**Test.** `TestACallThatBlocksInANewProcessFailsByItself` fails without it.

**Cost.** None for a call of under 10 s.
