# Keep the actor asleep when its worker dies during an errand

**Problem.** Some queues can be read only by changing them and changing them back: a peek offset, TCP's repair mode, a POSIX queue,
a terminal. A process that outlives the worker does that. But the worker's death also frees the actor at once, so the actor could
meet a half-refilled terminal or write to a socket in repair mode. We knew from reading the code, not from a failure.

**Decision.** For the length of an errand, every stopped thread points at code that sleeps for a second and then returns to the program.
If the worker lives, the threads are put back and never run it. A pause with no errand pays nothing.

A test kills the tracer after each ptrace request of raising and lowering this shield, and another checks the sleep.
An errand that takes over a second is still exposed, and so is one that is killed together with the worker.

**Only reasoned about.**

- **The cgroup freezer.** It belongs to the fence, it interrupts the calls that other parts of the cut inject, and a killed errand would leave it shut.
- **A word that the errand sets when it is done.** It needs a timeout too, for the same reason, so it promises no more than a sleep.
- **Making the calls in the actor's own thread.** That finishes them, but its other threads run meanwhile.

The same idea removed a zombie. The code that forks a twin's go-between now ends with the wait for it.
