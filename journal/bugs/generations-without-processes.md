# Generations without processes

A model as tester found all three.

## An import kept the old processes' needs

The export of a restart's own generation has the manifest of the one before. Its import so asked for that one's processor and memory, and could stay `pending` for want of them.
It now clears both, as a fork and a rollback do. `TestAMadeUpFileIsRefusedAlthoughItIsSigned` fails without that.

## They start the last restart's command

After `restart -- ./two` and a rollback to before it, the files that a later rollback leaves start `./two`, which they lack. Another rollback or restart mends the actor, and nothing is lost.

A head had one command. It now also lists the earlier ones, each with its kept generations, in its encrypted part, and forgets one with the last of those. A generation without processes starts its own, and a fork or export takes that along.

**A wrong turn.** At first a rollback also put the command back into the spec. A checker of the promises flagged that 27 times in one run: the manual makes a restart's command the actor's from then on.

**Not chosen.** The command in the manifest: a restart's own generation shares the manifest of the one before.

**Cost.** Each commit writes the earlier commands again while their generations are kept. Beyond 1 MiB of them, a restart with another is refused. Generations from before this change have the actor's last command.

**Tests.** `TestTheFilesThatARollbackLeavesStartTheirOwnProgram`, `TestEachGenerationKeepsItsCommand` and `TestAHeadHoldsOnlySoManyCommands`. The tester's script passes on a local cluster.
A second tester found that an undone restart with an earlier command took that one's generations along (`TestAnUndoneRestartLeavesEachGenerationItsCommand`).

## An undone restart made its cut younger

The way back committed the old state with the present time. For an actor whose instance had been lost, its age and the next event of that loss then understated what was gone.
The trial now keeps the cut's time. The difference goes into `lag`, so that history is not retired early. `TestAnUndoneRestartKeepsTheDateOfItsCut` fails without that.
