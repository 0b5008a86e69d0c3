# core-3: `pthread_cancel` in the rest of a transfer skips destructors

Found by an independent tester of the core: a `lock_guard`'s mutex stayed locked.

**Cause.** The unwinder finds no description of the sequel's page, and gives up there.

**Options.** Only a loaded object, or a call into the program's libgcc, can supply one. libgcc does know the bytes that end a signal handler, but placed behind the sequel's `SYSCALL` they would be run. The handler of the cancellation cannot be wrapped, as glibc installs it at the first `pthread_cancel`. Blocking its signal would make the cancellation wait for the transfer.

**Fix.** The sequel makes its calls at a `SYSCALL; RET` in the C library, which is described. The thread returns through a `RET` that follows `ADD RSP, 8`. An unwinder looks a return address up one byte early, so it skips one word more than the processor does, and comes to those bytes and to a `ucontext` with the program's registers.
Backtraces, and collectors that scan stacks, gain the same. The plain code stays at the start of the page, so the last release can go on with such a thread.

**Cost.** The frame takes 200 bytes below the red zone. Finding the two places reads a few pages of the library, once for each call that is carried on.

**Static programs** get the gate too. Their ELF sections tell glibc (`.note.ABI-tag`, and no `.interp`) from Go, whose stacks have no such room. The search now goes outwards from the call, since a static link has the functions in any order.
A search from the end of the text would meet `_fini` first, whose `ADD RSP, 8; RET` no table describes. Its result is kept for the rest of the pause.

**What stays.** A signal in the few instructions between two calls, and the C threads of a static program that also has Go in it.

**Test.** `TestAThreadThatIsCancelledInTheRestOfATransferRunsItsCleanups` fails without the fix. It runs as a shared, a static and a static position-independent program.

**Attempt to break it,** by an independent tester: it held. The first case passes, and writes, `sendfile` and `MSG_WAITALL` through the C library kept their data through 367 generations and six moves.
