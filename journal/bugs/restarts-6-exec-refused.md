# restarts-6: `exec` is refused as a lapsed lease is renewed

**Showed** as "the actor is frozen: the actor is busy", with a code that no client repeats.

**Cause.** A lease counts as live a moment before the watchdog has thawed its actors.

**Fix.** The engine's refusal is `ErrFrozen`, which `explain` turns into `unavailable` for every call. Not every `ErrBusy` is mapped there: a checkpoint that fails for a passing obstacle must keep its reason.

With that alone the case failed at stall 30, with "clone pid 1: errno 513": the freezer had interrupted an injected `clone`. A call that the kernel would restart is now `ErrBusy`, and no verdict on the command.

**Cost.** None.

**Test.** `TestACallThatFindsTheActorStillFrozenIsRepeated` and `TestACallThatTheKernelWouldRestartIsWorthAnotherTry`.

**Attempt to break it.** A second look read the change and ran the case again: no `exec` failed in 50 stalls.
