# An actor that a shutdown had saved stayed suspended

**How it showed.** After a shutdown and a rebuild of the index it was `suspended`, though nobody had asked.

**Cause.** Every handover to nobody, every rollback and every fork wrote `suspended`, and only the index knew better.

**Fix.** Those set `due` in the head, and only the leader's Suspend clears it. A rebuild runs a head that is due. Older heads have no mark, and rest as before.

**Cost.** A rebuild during a `down` runs its actors again. One between a suspension's last commit and its answer undoes the suspension. What a worker of 3e6ac60 saves has no mark.

**Test.** `TestWhatAShutdownHasSavedRunsAfterARebuildOfTheIndex` fails on 3e6ac60. `TestOnlyASuspensionSaysThatAnActorShouldRest` and the simulator's `TestOnlyASuspensionOutlastsTheIndex` cover the other ways. The case passes.

**Attempt to break it.** A second look rebuilt the index after a `down`. The actor that had run came back with its last work and no loss, and the suspended one stayed so. By reading, a node of 3e6ac60 that rewrites a head can only drop the mark. The case passes.
