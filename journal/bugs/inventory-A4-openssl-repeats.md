# A4: OpenSSL repeated its numbers after a rollback or a failover

**Cause.** It was made to reseed only in a fork. See [random-numbers-in-forks.md](../random-numbers-in-forks.md).

**Fix.** Every restore does so. A move would not need it, but the engine cannot tell whether a cut has run on before. A library that has been truncated under the program does not fail the restore.

**Cost.** Each restore reads the dynamic symbols of the large programs and libraries that are mapped. That was not measured.

**Not fixed.** The other generators that that page lists. `MADV_WIPEONFORK` memory is still emptied only in a fork.

**Test.** `TestCopiesOfACutDrawTheirOwnNumbersFromOpenSSL` now also fails over. It failed for Python and for Node without the fix.

**Attempt to break it.** A second look found that every restore now gave the actor's own files to `debug/elf`, which believes their sizes. A sparse file with a section of 384 MiB made the readers of a restore allocate 1 to 10 GiB in all.
The search for the C library had the same fault. Both now use package `elffile`, which reads at most 128 MiB of a file's sections. `TestNoFileOfCodeTakesMuchMemoryInARestore` failed without it.
The real programs pass. `TestKnownNodeRepeatsUUIDsAfterAFailover` shows a generator that still repeats.

**Why no fix is possible for that.** In Node 20, `getBufferedUUID` fills a buffer for 128 UUIDs, and then reads it by an index in a JavaScript variable. Between two fills it makes no system call and none into OpenSSL, so there is nothing to redirect.
The buffer is random bytes in the heap, like a key that the program has drawn and must keep; a restore that changed such bytes by guess would corrupt programs. `Math.random` and Python's `random` are the same.
A preloaded script could replace the function, but the program and its environment would no longer be unmodified. A program can pass `disableEntropyCache`, or watch its boot id and epoch.
