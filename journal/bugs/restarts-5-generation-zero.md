# restarts-5: generation 0 just after a worker's restart

**Showed** as a saved actor that `ls` gave as `running` at generation 0, with no error.

**Cause.** A recovered instance answered status calls before its head had been read.

**Fix.** It is left out of `Status` and `Overview` until its first thaw, so the controller reads the head.

**Cost.** For that moment the actor may be shown as `starting`.

**Test.** `TestAnInstanceThatLacksItsHeadIsNotShownAtGenerationZero`.

**Attempt to break it.** Under an inherited lease that moment lasted for the whole outage: a running actor was `starting` with no error, was missing from the status page, and had an age and generation of 0 in the metrics. Once its worker knows that the store is away, it now reports such an instance with `generation_unknown` and a `last_error`, and the controller fills in the head. The metrics leave out what is not known. `TestARestartWithoutTheStoreKeepsItsActorsRunning` checks the state and the error.
