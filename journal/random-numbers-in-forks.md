# Random numbers in forks

**Problem.** Two forks of one generation drew the same bytes from OpenSSL, in Python and in Node, and so would make the same TLS keys. OpenSSL does not use `MADV_WIPEONFORK`.
It reseeds when `getpid` changes, and a fork of an actor keeps its pids.

| Option | Verdict |
|---|---|
| Call `RAND_poll` in the restored process | Only reasoned about: a stopped thread may hold its lock, and Node has a generator for each thread. |
| Find the generators in the heap, and change them | Only reasoned about: their layout differs by release, and a wrong match corrupts the program. |
| Move the wall clock, which also makes it reseed | A time namespace has no offset for that clock. |
| **Give OpenSSL alone a `getpid` that adds a random number** | Built. It is the library's own test for a fork, so it takes its own locks and reaches every generator. |

`libcrypto.so` uses its pid only for random numbers, so its import is redirected. Node has OpenSSL built in and shares that import with `process.pid`, but exports
`openssl_get_fork_id`, which is one jump; that is redirected. The new function is 13 bytes, and lies in the unused end of the file's last page of code. Each change is one pointer or one
operand, so it does not matter where threads are stopped. A later `fork` still changes the sum.

**What is left.** A program with OpenSSL built in and no such symbol; a draw that is under way at the cut; numbers that were drawn ahead, as by Node's `randomUUID`; other libraries' generators.
Those have the boot id to watch. [Every restore now reseeds](bugs/inventory-A4-openssl-repeats.md), not only a fork's.

## Failovers and rollbacks

**What is left cannot be fixed.** Bytes that were drawn ahead, or a generator's state, are memory like any other. Nothing tells them from a key that was drawn and must be kept, so a restore that changes one loses the other. The manual defines that, and `TestOnlyNumbersThatWereDrawnAheadRepeatAfterAFailover` holds Node to it.

**A safer default.** BoringSSL and its relatives reseed when a flag under `MADV_WIPEONFORK` has been cleared, which only a fork did. Emptying all such memory at a failover was proposed, and not built: a program may keep a secret there from its children, and would lose it.
So a failover or rollback clears only a mapping of one page that holds nothing but a 1 or a 2 in its first byte. At first any 8 bytes counted as a flag, until a tester (another model) pointed out that a PIN, a short password or a pointer fits those. A move or resume clears nothing.
`TestARepeatedCutClearsAGeneratorsFlagAndKeepsSecrets` uses a program that does as BoringSSL's `fork_detect.c` does, which I read; no such library was run.
That guess [has since been replaced](bugs/a-failover-cleared-a-programs-flag.md).

**A preload for Node** was tried in an actor, with Node 20. Through `NODE_OPTIONS` it turned off the cache of both `randomUUID` functions, and a failover then repeated neither.
But Node no longer started under its permission model, nor in a sandbox that hides the file. So it was not adopted.
