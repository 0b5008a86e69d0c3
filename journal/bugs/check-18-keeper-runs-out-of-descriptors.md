# check-18: beside a neighbour with many terminals, an actor with one was never saved again

Found by the promise checker, once its greedy neighbour opened terminals up to its bound.

**How it showed.** In `every-neighbour` with seed 2, checkpoints of the actor `holding` failed with `open the slave: too many open files` from then on. The workers had a limit of 20,000.

**Cause.** The keeper's job for a terminal appended to its list of descriptors, which replaced the shield's latch in the list that the keeper closes. So each look at a terminal leaked one descriptor, in a process that all of a worker's actors share.
It needs no greed: a shell's terminal is looked at in each cut.

**Fix.** The job appends to a copy. No other job changes its list.

**Test.** `TestALookAtATerminalLeavesNoDescriptorInTheKeeper` fails without it.

**Attempt to break it,** by an independent tester. It held. Through 60 checkpoints of an actor with ten busy terminals, the descriptors of none of the worker's processes grew.
