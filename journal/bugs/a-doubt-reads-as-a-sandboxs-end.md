# A controller's fault says that a sandbox has ended

**Found** by a model as tester. With the controller in use cut off, E2B's `isRunning` returned false for a running sandbox.

**Cause.** The gateway answered a call in doubt with 502. From a sandbox, the packages take that for its end.

**Fix.** Calls to a sandbox get 500, which the packages raise as an error.

**Test.** `TestADoubtDoesNotSayThatTheSandboxIsGone`.
