# fidelity-13: a long typed line left an actor unsaved

**Cause.** The line discipline holds 4,095 bytes, but one more for the end of a line that fills it alone. The copy and the refill did not allow for that.

**Fix.** Both do.

**Test.** `TestALineThatIsTooLongSurvives` failed on 3e6ac60. `long-typed-line.sh` passes.

**Attempt to break it.** A second look only ran the case again, which passes.
