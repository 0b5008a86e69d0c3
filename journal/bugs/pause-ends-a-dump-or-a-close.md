# A pause cut a core dump short, and ended a lingering close

**Found by** a model as tester.

**Showed** as cores with 35 of their 320 MB, and as a `close` under `SO_LINGER` that returned after 1 of its 12 s.

**Cause.** `PTRACE_INTERRUPT` looks like a pending signal. The kernel then gives up a dump, and ends the wait of a `close`, which cannot be restarted.

**Fix.** A stop waits for both before it touches any thread, and puts the cut off by name at its limit. A dump can also begin during a stop, even from a signal that the stop itself passes on. So no thread is interrupted, at first or again, that has `PF_SIGNALED` or has been let go with a signal that dumps.

**Cost.** One more read of the kernel's memory for each thread that is seized. An actor is not saved while it dumps, nor for up to 30 s while it lingers.

**Left.** After those 30 s the `close` is ended as before: a program may linger for ever, and an unsaved actor is the greater harm. So is one that begins between the look and the interrupt. To carry the wait on would take code in the process that learns when a closed socket's bytes are acknowledged, and no call tells that.

**Tests.** `TestACutWaitsForACoreDump`, which holds the dump with a frozen volume, and `TestACutWaitsForALingeringClose` failed without it.

**A regression**, found by a model as tester. The wait also put off last cuts, so `stet down` ended without saving and a move failed. Only routine cuts wait now; any other, a `stet checkpoint` too, ends the `close` at once. Exempting held cuts alone left both failing. `TestARequestedCutEndsALingeringClose` failed without that.

**Why the rest stays open.** That regression was the attempt for `checkpoint-ends-a-lingering-close.sh`. A cut can only wait for the `close` or interrupt it, and the kernel has freed the descriptor before it waits, so the call cannot be made again. The bytes themselves are still sent, or [fail the exit](lost-last-bytes-behind-exit-code-0.md).
