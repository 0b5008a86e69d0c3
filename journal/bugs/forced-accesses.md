# No actor starts on a kernel built with `CONFIG_PROC_MEM_FORCE_PTRACE`

**Showed** on Debian's 7.3.11: every start failed with `memory at 0x7f…: input/output error`.

**Cause.** Such a kernel overrides a page's protection in `/proc/PID/mem` only for the thread that traces the task whose file it is.
The worker made those accesses itself, while `stet-tracer` was the tracer. They are the code of injected calls in the vDSO's tail, patches of code,
a restore's private pages in read-only mappings, and the reading of pages under `PROT_NONE`.

**Fix.** The tracer has two more requests, which read and write the mem file. The code of an injected call goes in the exchange that already sets the registers, on every kernel.
Any other access is tried by the worker, and goes to the tracer at `EIO` (`tracee/force.go`). So no access that succeeded before takes another exchange. An injected call gains an `open` and a `close`; pauses were not timed again.
A thread that a debugger holds gets its parking code from that debugger, by `PTRACE_POKETEXT`.
Pages under `PROT_NONE` cannot be copied ahead on such a kernel, so they are left to the pause or its twin.

These were only reasoned about.

| Option | Verdict |
|---|---|
| Every access through the tracer | One path, but an exchange for each batch's buffers, and sleepers would have to be stopped to be read. |
| `PTRACE_POKETEXT` for all | It also works with `CONFIG_PROC_MEM_NO_FORCE`, but takes a system call for 8 bytes. |
| `mprotect` around each access | The first call already needs a forced write, sealed mappings refuse, and a tracer's death would leave the change. |

**A wrong first try** used one thread of the process. After a restore, a debugger gets its threads back one by one, so that one was no longer held.

**Tests.** `enginetest.Unforced` makes the worker's accesses obey protection on any kernel, and `-unforced` does so for a whole package.
`TestAKernelThatLetsOnlyTracersForceAnAccess…` use it.

**Open.** An undumpable process under a debugger, as in `strace sudo`, is refused on such a kernel: `PTRACE_POKETEXT` then needs a capability that the debugger lacks.
The next thing to try is to park the thread at bytes of its own code that happen to be a jump to themselves, and to write the loop once it is seized.
