# An old leader dropped `--outbound none` in silence

**How it showed.** With a leader of 5cecbc3, `run --outbound none --cpus 0.5` succeeded and gave an actor without limits.

**Cause.** Protobuf ignores unknown fields.

**Fix.** Before a run or fork with controls, the Go client sends an empty `Update`, which only such a leader answers with `unimplemented`. Afterwards it compares the actor, and removes one that lacks them. For the next upgrade, this release refuses unknown fields in a `Spec`, a `Fork` and an `Update`, in both encodings. The packages need tokens, which that leader does not take.

**Cost.** One more call for such a run. A misspelt field in JSON is now an error.

**Test.** `TestAnOldLeaderLeavesNoActorWithoutItsLimits` and `TestASettingThatIsNotKnownIsRefused` fail on 3e6ac60. The case passes.

**Left.** A program that calls the API by itself, or with the client of 3e6ac60, is not protected from a leader of 5cecbc3. Unknown fields beside the `spec` of a `Run` in JSON are still ignored, as the packages send one.

**Attempt to break it.** A second look called `Run` with curl through a controller of this release while one of 5cecbc3 led, and got an actor without its limit, as the last paragraph says. That stays open: `test/known/old-leader-drops-limits.sh`. A check in the forwarding controller would not protect a program that calls the old leader itself. The case passes.
