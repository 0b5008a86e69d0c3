# Resumptions could keep up a storm

**Found by** a model that read the journal, and then shown in the simulator. While a twentieth of all actors were being woken, every other actor's commits waited for 15 s, without an end.

**Cause.** An actor that is resumed counted as one that fails over.

**Fix.** It does not. A mass resumption so shares the store with routine commits, which was not timed. The end of a halt still makes a storm.

**Test.** `TestResumptionsAreNoStorm`.
