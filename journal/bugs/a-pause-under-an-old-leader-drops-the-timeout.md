# The packages' `pause` dropped the timeout under an older leader

**Found by** a model as tester. The resumed sandbox lived on for good.

**Cause.** Such a leader cannot stop a lifetime, so the packages set it to 0 to keep the sandbox.

**Fix.** They add 5,555,555,555 s to it, and `resume` takes that off again, under any leader. Any other change of the timeout replaces it.

**Not chosen.** A label: version 4 cannot change labels, and one would outlive a later `set_timeout`.

**Left.** A sandbox that was paused so and is resumed by `stet resume` keeps the long lifetime until a package resumes it.

**Test.** `TestPackagesAndTheirManuals/pause`.
