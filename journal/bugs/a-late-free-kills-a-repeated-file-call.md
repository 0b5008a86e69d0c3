# The end of a file call killed the script of its repetition

An independent tester suspected it.

**Showed:** a worker was stopped as the answer to a `RemoveFile` of 15,000 files arrived, and the call was repeated with its request id. In one of six rounds the repetition got `not_found`, the next "failed with code 137", and the directory stayed.

**Cause:** after a call, the controller removes its script in the background, and follows the actor to do so. The failover had undone the script, so the removal met the repetition's, which has the same name.

**Fix:** a script that changes something is removed only if the worker lists it as ended. That also spares one that the failover has brought back half done.

**Cost:** one more call to the worker after each change, for which no caller waits.

**Limit:** the removal can still fall between the end of the repetition's script and the reading of its exit code, as that of a second caller always could. The change is then whole, and the actor remembers the code.

**Test:** `TestALateFreeSparesAChangeThatRunsAgain`.

**Attempt to break it,** by an independent tester. After 400 changing file calls on a cluster, no script was left in the actor. The race itself was not repeated. The test passed 50 times.
