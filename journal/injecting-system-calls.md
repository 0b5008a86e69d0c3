# Injected calls that survive their tracer

Much of a thread's state is told only to the thread itself: its signal stack, its `clear_child_tid`, the process's signal
actions. A cut must run system calls in the program, about 15 for each thread and 90 more for each process. The worker can be
killed at any instant, and the program must then carry on.

Figures are from Linux 7.3 in a 32-core virtual machine that was shared and busy.

## The way back

| Option | Verdict |
|---|---|
| Set registers, step over a `syscall` in the vDSO, set them back | A dead tracer leaves wrong registers. Only reasoned about. |
| An `rt_sigreturn` frame below the stack pointer | A goroutine's stack ends a few hundred bytes further down, and the frame needs 3 KiB for the vector registers. Only reasoned about. |
| Generated code that ends by restoring the thread | Chosen. |

The code is a straight line of `mov` and `syscall`, so it touches no stack, flag or vector register. It ends by setting the signal
mask, loading the nine registers that it has used, and jumping back. A live tracer stops the thread before that part. The first
call runs from the last 384 bytes of the vDSO, which no segment covers, and maps 1 MiB of scratch memory for the rest.

Valgrind unmaps the vDSO, and was never saved. Such a process now lends the unused end of a file's last page of code, which costs it one private page.

A fork is followed by a test that ends the child, which would otherwise run on as a second copy of the program.

## The end of a batch

| Option | Verdict |
|---|---|
| A breakpoint | `SIGTRAP` kills the program if the tracer is gone. Only reasoned about. |
| Stop at every call | One call took a median of 0.14 ms, with its two stops. A process would need 15 ms. |
| The thread sends itself `SIGURG` | Chosen. A whole batch took a median of 0.13 ms. |

Programs ignore `SIGURG` or, like Go, expect spurious ones. If the program's own `SIGURG` is pending, the two merge; the siginfo
tells, and the tracer queues it again.

The tracer looks at stops with `WNOWAIT`. Collecting a stop clears the signal that the thread was about to take, and a death
just then would lose it.

## Evidence

One test kills the tracer after each of the 69 ptrace requests of a stop, a batch, a fork and a release, and checks registers,
red zone, masks and signal counts. Without the restoring code it fails at request 20, and without the test after a fork it hangs.
Another killed a real capturer 1,250 times at random instants of cuts of a tree that never rests; the tree then moved and passed
its own checks.

## What is left

- A death leaves the scratch memory mapped. Later cuts save it like any mapping.
- The suspension of seccomp ends with the tracer, so the tracer is [not the worker](tracing-by-deputy.md).
- A thread that a freezer catches in a batch is left to finish it after the thaw, as if the tracer had died.

## A wrong guess

I took the stops for the main cost of a small pause. With 50 threads the median pause was 10.4 ms, and 6.1 ms with the garbage
collector all but off. The pause now reuses its buffers.
