# A slow source sent a move back, on one machine

**Symptom.** On a saturated local cluster, two of eight moves of Chromium ended with "did not stay on worker-1", and it ran on its old worker again. No work was lost.

**Cause.** On one machine the target needs the source's loop device, and waited 2 s for it. The source took 3.2 and 4.2 s to end. The target then took another device, and rightly refused to restore LevelDB's locked files under its number.

**Fix.** The target of a move waits up to 15 s if the actor has a locked file that it can write. Other actors can run on another device, so a source that hangs delays them no longer than before.

**Test.** `TestARestoreThatInsistsGetsItsDeviceFromASlowOlderCopy`, which fails with the wait of 2 s. No test makes a whole move's source that slow.
