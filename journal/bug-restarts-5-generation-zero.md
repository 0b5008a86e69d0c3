# restarts-5: generation 0 just after a worker's restart

**Showed** as a saved actor that `ls` gave as `running` at generation 0, with no error.

**Cause.** A recovered instance answered status calls before its head had been read.

**Fix.** It is left out of `Status` and `Overview` until its first thaw, so the controller reads the head.

**Cost.** For that moment the actor may be shown as `starting`.

**Test.** `TestAnInstanceThatLacksItsHeadIsNotShownAtGenerationZero`.
