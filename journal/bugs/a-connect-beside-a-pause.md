# A connect beside a pause kept the memory that the pause had given up

**Found by** a model as tester, from reading: a use of an E2B sandbox in its last second prolongs it and then resumes it, which could undo a concurrent pause. So does `connect`.

**What happens.** The resumption waits for the pause to end, and both calls wake a paused sandbox anyway. So the outcome is that of a pause and then a use, with one exception: after `pause(memory=False)` the old processes came back, where a reboot was due.

**Fix.** That resumption is only for a pause at the timeout. It now says `unless_kept`, and after a refusal the call goes the way of any that finds a sandbox paused. An older leader ignores the field.

**Test.** `TestAConnectBesideAPauseWithoutMemoryReboots` holds the pause's cut until the connect has stored its timeout.
