# A controller with a new disk founded etcd alone

**How it showed.** It started while it reached nobody, and then panicked at every restart.

**Cause.** It took an unreachable peer for a new one, and began an empty log under its old id.

**Fix.** It keeps asking until a controller has made it a new member, or most of `controller-peers` say that they are new and none says otherwise. It then leaves the mark `admitted`. A log with neither that mark nor `joined` is from an earlier release's guess: the controller asks again, and erases the log if it is made a new member.

**Cost.** A new cluster's controller starts etcd only once most are up, which a quorum needs anyway.

**Test.** `TestAControllerWithANewDiskFoundsNothingAlone` fails on 3e6ac60. `TestALogThatWasBegunOnAGuessIsReplaced` covers the repair. The case passes.

**Attempt to break it.** A second look emptied all three controllers' data after a `down`, and they founded etcd anew at the next `up`. The case passes. Its tests passed five times on two cores beside busy loops.
