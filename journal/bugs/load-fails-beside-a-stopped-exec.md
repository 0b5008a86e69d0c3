# A load fails beside a process that stopped as it left `execve`

`TestInterceptionShowsInNoCall/suspended` failed in 4 to 6 runs of 40 on a busy machine. The check that failed held a `waitpid` and a `kill(SIGCONT)`.

**Wrong guesses.** That the stopped child had run or died: with the check split, `waitpid` gave 0 and `kill` gave `ENOSYS`. That a seccomp filter answered so: none looks at `kill`.
That the interrupts at the end of a load confused the start of a call with its end: a trace of every event showed that the end was never reached, in the runs that passed either.
`Intercept` returned "context canceled" in 18 runs of 18.

## Two bugs

1. **Every such load failed.** Since [a load ends with a whole stop](core-8-ignored-signal-during-a-load.md), its end looked at the threads with the function of an ordinary stop. That also waited for threads that show an exec, as one that stopped on its way out does.
   The wait checks the group's context, which was that of the restore and had long ended. A worker takes a failed load for a lost instance, and the next restore on demand would have met the same state.
   The test passed because a failed load lets the program go, and nothing asked how the last load had ended. 235eed42 makes no such call (read, not run).
   The dead context also gave each injected call at the end of a load only 200 ms (read; no test).
2. **A load that was given up could fail a call.** A refused call is skipped in two steps: its number is replaced at its start, and the registers are set back at its end.
   If the interception ended between the two, the program ran on with `ENOSYS` until it was killed. 235eed42 has this if its context ends; after a failed load it completed the skip (both read, not run).

## Fix

- The wait for execs is a step of its own. Only a stop that seizes takes it.
- `Intercept` gives the group its own context.
- The loop over events completes the skips that it has begun, however it ends. That needs only a processor for the thread, and is bounded by 10 s.

Setting the registers back at the call's start would make the skip one step. It was not built: if the tracer goes before the thread has run, the sandbox's filter is no longer suspended, and answers the number -1 with `ENOSYS` all the same.
So a worker that is killed within a skip can still show that error to an actor, which is lost by then.

## Tests

`TestInterceptionShowsInNoCall` now also demands that the last load has succeeded. `TestALoadThatIsGivenUpFailsNoCall` closes the engine while the gate waits for pages. Each failed in five runs of five before the fix.

## A worker that is killed within a skip

By a model that had not written the above. The thread is now also pointed at the loop of `pause` calls that debuggers' threads are parked in, in the same request that replaces its call's number. The end of the skip sets it back, as before.
If the tracer dies in between, it sleeps there until the next worker kills the lost tree, like a thread that waits for a page.

| Not chosen (reasoned only) | Why |
|---|---|
| Let the sandbox's filter pass the number -1, and skip in one step | A program's own list of allowed calls would still fail it. |
| `PTRACE_O_EXITKILL` during a skip | Its parent would see a kill that the restored actor never had. |

**Cost.** At a process's first refused call in a load, one reading of its vDSO and a write of 11 bytes. A filter of the program's own that kills for an unknown call still does so then.

**Test.** `TestAThreadWhoseTracerEndsInASkipSeesNoFailure` ends the tracing thread at just that point. Without the fix the program's `read` returned, and it exited. No whole worker was killed there.
