# sdk-1: Python took the start of a reply for the whole file

**Found by** an independent tester of the clients.

**How it showed.** A proxy closed the connection inside the reply for a file of 2,000 bytes. `files.read` returned 1,035 of them, with no error.

**Cause.** A small reply has a `Content-Length`. Asked for an amount, Python's `http.client` returns less at an early end, and raises nothing. It also takes an end inside the headers for an empty body.

**Fix.** The package's replies raise in both cases, so the call is repeated.

**Cost.** None.

**Test.** `TestADownloadThatIsCutAtAnyByteIsRepeated` cuts a reply at every byte, in both framings. Without the fix Python gives over 200 wrong answers. TypeScript passed all along.

**Attempt to break it,** by an independent tester. The first case passed, and the test four times. Files of ten sizes from 0 to 3 MiB, around the limits of a reply's framing and of a piece, came whole with and without gzip. It held.
