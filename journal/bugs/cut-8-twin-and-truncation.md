# cut-8: a twin saved a file's later bytes

**How it showed.** A program changed a private mapping of a file, unmapped it, and wrote the file anew with `O_TRUNC`. 6 of 15 acknowledged generations had the file's bytes in the private page.

**Cause.** Truncation takes even the private pages from every mapping of the file, the twin's too, and a twin is read after the actor has gone on.

**Fix.** No twin holds a page of a file's mapping (`beyondTwins`). The rounds and the pause copy those, and the pacing counts them as it counts `MADV_DONTFORK`.

**Cost.** A fast writer of a large private file mapping is now slowed, where a twin used to hold it. No format changes.

**Test.** `TestTruncationAfterTheCutChangesNoSavedPage` failed without the fix. `twin-and-truncated-file.sh` passes.

**Attempt to break it.** A second look added `family.c` to the generator. Its members keep truncating a file under a private mapping, while cuts use twins at random. No page was wrong in 240 restores.
