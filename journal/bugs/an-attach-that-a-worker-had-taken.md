# An attach hung if its worker ended after taking it

`TestCutsRefuseNoAttachToAChild` timed out twice in whole runs of its package on a loaded machine: its program never ended. 330 later runs of it alone passed, which suggested an interaction with other tests, or a stop's report that a loan had lost.
Neither was needed. Both failures came before 55c24a29, which [the work on sandboxes](../nested-sandboxes.md) made for the same symptom.

**Cause.** The kernel hands each seccomp notification out once. Since the broker, the engine takes a call at once and answers it between pauses. If it is closed in between, the call waits for ever.
The next pause makes most callers call again. But this one is the child of a `vfork`, for which a pause is given up.

**Shown** by `TestAnAttachThatAWorkerHasLeftIsAdmittedByTheNext`, which closes and attaches the engine twenty times under the same program.
With the call of `AddAbandoned` taken out, it hung in its first run with the same output as the two failures. The parent was in `vfork`, and its child in `__seccomp_filter` under `PTRACE_TRACEME`.
With that call it passed 100 runs, and 20 more beside the first test, at a load average of about 200. The two failures' logs have no stacks, so that they had this cause is inferred.

**On a host whose kernel's memory cannot be read,** a worker that was killed between taking such a call and answering it still left it waiting.
The next worker there now interrupts each thread that sleeps in `ptrace`, which then calls again. That replaces the answer which a closing worker gave.
`TestAnAbandonedAttachGoesOnWhereTheKernelDoesNotShowIt` takes the call itself, and hangs without it.
