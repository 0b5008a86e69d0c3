# kernel-7: `cp` from an exited actor gave a false reason

**Found by** an independent tester of the core.

**How it showed.** A worker restarted while it served an exited actor's saved files. `cp` failed, and said that the actor had "exited meanwhile".

**Cause.** The controller cannot tell the two cases apart, and named only one.

**Fix.** The message names both. The copy still fails, loses nothing and can be repeated: the throwaway volume ends with its worker. No test checks the wording.
