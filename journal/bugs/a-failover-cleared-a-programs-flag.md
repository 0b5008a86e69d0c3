# A failover cleared a program's own flag

**Showed as** a 1 that came back as 0, in a page under `MADV_WIPEONFORK` by which a program told itself from its forks.

**Cause.** A repeated cut [cleared any such page](../random-numbers-in-forks.md#failovers-and-rollbacks) that held only a 1 or a 2, in the guess that it was BoringSSL's.

**What reseeds, and how.** OpenSSL has its own hook. The vDSO's `getrandom` keeps its state in droppable memory, which no cut saves. Only BoringSSL and AWS-LC depended on the guess. Neither of two builds of s2n that I looked at calls `madvise` itself.

| Option | Verdict |
|---|---|
| Clear nothing | Bun, gRPC and Chromium would repeat their numbers after a failover, unless the processor's generator is mixed in |
| Go by symbols | The libraries are mostly built in and stripped, and the variable is static |
| Ask for a static pointer to the page, in a file that has the library | A program that has the library built in would lose its own flag |
| Hear of the `madvise` through seccomp | Only reasoned about: the call could then fail with `EINTR` |
| **Find the code that sets the page up** | Built |

**Fix.** Both libraries call `madvise` with the advice -1, which must fail, then with `MADV_WIPEONFORK`, and then store the address in a static variable. `engine/reseed/flags.go` looks for that, in a file that also has one of the libraries' messages. A restore clears the four bytes that this variable points at, if they begin a page under `MADV_WIPEONFORK`. A flag whose mapping the kernel has joined to a neighbour's, which the guess missed, is now found too.

| File | Size, MB | Found | Search, ms |
|---|---|---|---|
| Debian's Chromium | 297 | 1 | 76 |
| Bun | 159 | 1 | 58 |
| `aws-crt` for Node, with AWS-LC: glibc, musl | 7 | 1, 1 | 4 |
| Debian's BoringSSL for Android | 2 | 1 | 1 |
| Node 20, which has OpenSSL | | 0 | 65 |

Those are single runs from the page cache. A restore would first have to fetch the whole file, for every actor of a dead host at once. So the search runs beside the cuts, only for processes that have such memory, and no cut waits for it. Each cut saves what is known, and a restore searches only the rest, as for an older generation.

**Left.** A build whose code has another form is not found, and repeats its numbers as any unknown generator does. So does a BoringSSL from before it made the first call.

**Tests.** `TestARepeatedCutClearsOnlyAKnownGeneratorsFlag`, with five builds, and `TestARestoreNeedNotSearchForAGeneratorsFlag`.
