# A4: OpenSSL repeated its numbers after a rollback or a failover

**Cause.** It was made to reseed only in a fork. See [random-numbers-in-forks.md](random-numbers-in-forks.md).

**Fix.** Every restore does so. A move would not need it, but the engine cannot tell whether a cut has run on before. A library that has been truncated under the program does not fail the restore.

**Cost.** Each restore reads the dynamic symbols of the large programs and libraries that are mapped. That was not measured.

**Not fixed.** The other generators that that page lists. `MADV_WIPEONFORK` memory is still emptied only in a fork.

**Test.** `TestCopiesOfACutDrawTheirOwnNumbersFromOpenSSL` now also fails over. It failed for Python and for Node without the fix.
