# E2B's REST calls decoded any number of entries

**Found by** a tester of the bound on a request's parts. 13a1cdef has it too.

**How it showed.** 24 calls of 1 MB, each with 349,000 empty steps, took a controller to 1.8 GiB.

**Cause.** Those calls have their own decoder, which ran before any count.

**Fix.** It counts first, as the API's codecs do.

**Test.** `TestABodyOfManyEmptyEntriesIsRefusedUndecoded`.
