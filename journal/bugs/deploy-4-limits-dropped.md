# An old leader dropped `--outbound none` in silence

**How it showed.** With a leader of 5cecbc3, `run --outbound none --cpus 0.5` succeeded and gave an actor without limits.

**Cause.** Protobuf ignores unknown fields.

**Fix.** Before a run or fork with controls, the Go client sends an empty `Update`, which only such a leader answers with `unimplemented`. Afterwards it compares the actor, and removes one that lacks them. For the next upgrade, this release refuses unknown fields in a `Spec`, a `Fork` and an `Update`, in both encodings. The packages need tokens, which that leader does not take.

**Cost.** One more call for such a run. A misspelt field in JSON is now an error.

**Test.** `TestAnOldLeaderLeavesNoActorWithoutItsLimits` and `TestASettingThatIsNotKnownIsRefused` fail on 3e6ac60. The case passes.

**A program that calls the API by itself** was not protected: with curl, through a controller of this release, it got an actor without its limit. That controller now asks the leader the same question, once, before it passes on a run or a fork.
If the leader is that old, it reads the request first, and refuses one with controls. The test is `TestNoControlsArePassedToALeaderThatWouldDropThem`.

**Left.** Such a program may call a controller of 5cecbc3 directly. No code of a later release sees that request, so no fix is possible. Unknown fields beside the `spec` of a `Run` in JSON are still ignored, as the packages send one.

**Attempt to break it.** Someone who did not write it read the guard: it covers the three calls that make an actor, gives the body back whole, and forgets its answer with each leader. The later change to its test only gives the server the hook that the real one has.
