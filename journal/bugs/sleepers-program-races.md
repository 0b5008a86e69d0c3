# The sleepers' test program made its own waits fail

**Showed** as a failed CI: `TestSleepersThatACutLeftAloneGoOnAfterAFailover` printed `sigwaitinfo ... Interrupted system call`. `TestASleeperThatWakesInThePauseSpoilsTheCut`, which runs the same program, had once failed alike.

**Cause.** The test was wrong. That line was the program's first, and the first cut comes only after a line, so nothing had been traced yet. `asleep.c` forks a child that exits at once, and then starts 60 threads. `pthread_create` blocks every signal for a moment, and the kernel drops an ignored signal only if the thread that it is addressed to does not block it. On a busy host the child's `SIGCHLD` fell into such a moment, and woke a sleeper.

**Proof.** Run on the host with no Stet, eight at a time on four processors, the program failed in 77 of 4,000 runs. With the fix it failed in none of 8,000.

**Fix.** It waits for the child's end, without reaping it, before it starts a thread. Every check is as before, and the child is still a zombie in each cut. The other test programs with threads, children and such waits have no child that ends while a thread starts.

**What failed.** The earlier failure was blamed on the order of a stop, and [three real gaps](inventory-A7-given-up-stop.md) were closed for it. Nobody had looked at when the line was printed.

**Review** by someone who did not write it: the test is as strict as before. The change adds one wait and removes no check. `WNOWAIT` leaves the child a zombie, which the program still reaps with status 7 at its end. No cut came before the program's first line, so the window that the wait closes was never under test. An ignored signal during a cut has tests of its own, in `tracee/order_test.go` and `bystanders.c`.

**One more of the kind.** The start of every C program under `internal/engine` that has threads, children or signals was read for such races. `fragile_crowd.c` could answer from its new thread while the first was still in `pthread_create`, and `TestAStopThatIsGivenUpWaitsForALateParent` then sends it `SIGCHLD`. That did not show in 3,600 runs without Stet, and did at once when `strace` delayed the return of that `clone3`. The new thread now waits for the first. No check has changed.

**Review** of that by someone who did not write it: it is as strict as before. The crowd's checks and the tests' are unchanged, and the new thread's wait is over before it answers. Its answer now also means that the first thread is past `pthread_create`, which the test had assumed.
