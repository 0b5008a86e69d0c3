# A4: OpenSSL repeated its numbers after a rollback or a failover

**Cause.** It was made to reseed only in a fork. See [random-numbers-in-forks.md](random-numbers-in-forks.md).

**Fix.** Every restore does so. A move would not need it, but the engine cannot tell whether a cut has run on before. A library that has been truncated under the program does not fail the restore.

**Cost.** Each restore reads the dynamic symbols of the large programs and libraries that are mapped. That was not measured.

**Not fixed.** The other generators that that page lists. `MADV_WIPEONFORK` memory is still emptied only in a fork.

**Test.** `TestCopiesOfACutDrawTheirOwnNumbersFromOpenSSL` now also fails over. It failed for Python and for Node without the fix.

**Attempt to break it.** A second look found that every restore now gave the actor's own files to `debug/elf`, which believes their sizes. A sparse file with a section of 384 MiB made the readers of a restore allocate 1 to 10 GiB in all.
The search for the C library had the same fault. Both now use package `elffile`, which reads at most 128 MiB of a file's sections. `TestNoFileOfCodeTakesMuchMemoryInARestore` failed without it.
The real programs pass. `TestKnownNodeRepeatsUUIDsAfterAFailover` shows a generator that still repeats.
