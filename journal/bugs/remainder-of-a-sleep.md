# A checkpoint writes the remainder of a `nanosleep`

Suspected by an independent tester of the core, and shown by `TestKnownACutWritesTheRemainderOfASleep`. **Open.**

**Cause.** The kernel writes the remainder at any interruption, as at `SIGSTOP`, and leaves it when the sleep goes on and ends. A program that passes one `timespec` for both, and uses it again unset, sleeps less from then on.

**Why it stays.** The stop could read the old value first and put it back. But a signal that comes in the pause fails the sleep without the kernel writing the remainder again, and every loop that repeats an interrupted sleep would then start it over. That is by far the commoner use.

**Attempt.** A small tracer did just that on Linux 7.3, outside the engine, 0.8 s into a sleep of 1 s that a loop repeats. Without a signal the sleep took 1.0 s and kept its `timespec`. With one in the stop it took 1.8 s.
It also did, three times of three, with one that was sent just after the tracer had let go, so looking for pending signals before the release does not mend it.
