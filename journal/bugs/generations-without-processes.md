# Generations without processes

A model as tester found both.

## An import kept the old processes' needs

The export of a restart's own generation has the manifest of the one before. Its import so asked for that one's processor and memory, and could stay `pending` for want of them.
It now clears both, as a fork and a rollback do. `TestAMadeUpFileIsRefusedAlthoughItIsSigned` fails without that.

## They start the last restart's command

After `restart -- ./two` and a rollback to before it, the files that a later rollback leaves start `./two`, which they lack. Another rollback or restart mends the actor, and nothing is lost.

That is open, and no fix was tried. A head has one command. It would need one for each run of kept generations, in its encrypted part, and a rollback would then change what a plain `restart` runs.
`left-state-runs-another-program.sh` shows it.
