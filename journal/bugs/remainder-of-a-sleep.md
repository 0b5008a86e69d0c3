# A checkpoint writes the remainder of a `nanosleep`

Suspected by an independent tester of the core, and then shown by a test.

**Cause.** The kernel writes the remainder at any interruption, as at `SIGSTOP`, and leaves it when the sleep goes on and ends. A program that passes one `timespec` for both, and uses it again unset, sleeps less from then on.

**Why the stop cannot put it back.** The stop could read the old value first and put it back. But a signal that comes in the pause fails the sleep without the kernel writing the remainder again, and every loop that repeats an interrupted sleep would then start it over. That is by far the commoner use.

**Attempt.** A small tracer did just that on Linux 7.3, outside the engine, 0.8 s into a sleep of 1 s that a loop repeats. Without a signal the sleep took 1.0 s and kept its `timespec`. With one in the stop it took 1.8 s.
It also did, three times of three, with one that was sent just after the tracer had let go, so looking for pending signals before the release does not mend it.

| Further option | Verdict |
|---|---|
| Put it back, and let go only at the start of `restart_syscall` | Reasoned only. A detach marks the thread as signalled, so the kernel writes it again |
| Put it back once the thread sleeps again | Reasoned only. If the sleep ends in between, that writes into a stack which is in other use |
| A record of the sequel's for each sleep | Reasoned only. It takes 20 KiB and a mapping for each sleeping thread, of the 4,096 that transfers need |
| **Keep the old value in the gate's frame** | Built |

**Fix.** The stop reads the value before it interrupts. The thread sleeps on at the [gate](core-3-cancelled-transfer.md), and a few instructions put the value back if the call returns 0. After a signal the kernel's remainder stands. An alarm that ends the sleep writes the value itself.

**Cost.** A process that is stopped in such a sleep, as `sleep` is, gets the sequel's page: one injected `mmap`, and one search of the library in that pause.

**What stays, and why.** The kernel keeps no copy of the old value, and no tracer can stop a thread before the write. So it is lost if the sleep begins between the last look and the interrupt. The remainder is then short of the request by no more than that moment.
It is also lost where something else wakes the thread (a fence, an ignored signal during a load), where there is no gate (Go, musl, a debugger's thread, a filter that minds the address), and in a generation whose pause had to wake a sleeper for a call: that thread gets its frame only at the release, since no mapping may change during a capture.
`SIGSTOP` does the same to any sleep.

**Tests.** `TestOnlyASignalGivesASleepItsRemainder`, whose first story was the known test, and the cancelled `sleep` of `TestAThreadThatIsCancelledInTheRestOfATransferRunsItsCleanups`.

**Attempt to break it, by a model that had not written the fix.** Forty threads slept, and others were cancelled, signalled or left by `siglongjmp` in `sleep`, through the runs of [the transfers](inventory-A6-short-transfers.md) with and without a worker of 235eed42. No sleep ended early or failed, and every destructor ran. On this release alone 3 of 1,371 remainders were overwritten; the defined race and the restores both fit.
A sleep without glibc could be mended by a sequel without a gate, so that is a known issue (`TestKnownACutWritesTheRemainderOfARawSleep`).

## Without glibc

By a model that had not written the above. A thread that has no gate now sleeps on in the continuation's page, with the old value in a record, which touches no stack and so suits Go too.
The table's objection was that sleeps would use up the records. They take only the upper 2,048 of each page's. A search from the first of those would be quadratic in a crowd, at a read of the process's memory for each step, so each thread begins at its id modulo twice the number of threads.

**Cost,** not measured: one more injected `mmap` for each record that is new, and the mappings that a transfer leaves. It arises only where a pause wakes a sleeper that has asked for a remainder. A handler cannot unwind through that code, as with a transfer without a gate. By reading, musl cancels such a thread at the `EINTR`; no musl was run.

**Test.** The four `bare` stories of `TestOnlyASignalGivesASleepItsRemainder` replace the known test.
