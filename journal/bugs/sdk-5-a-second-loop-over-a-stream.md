# sdk-5: a second loop over a Python stream ended at once

**Found by** an independent tester of the clients.

**How it showed.** After a `break`, or `next(iter(stream))`, another loop over `files.read(format="stream")` gave nothing and raised nothing. 64 KiB passed for a file of 1 MiB.

**Cause.** Each loop had a generator of its own. Dropping the first closed the connection, and a closed reply reads as one at its end.

**Fix.** A stream is its own iterator, so a loop goes on where the last stopped. One that was closed or has failed raises.

**Cost.** After a `break`, the connection stays open until the stream is closed or dropped.

**Test.** `test_listings_streams_and_watches` in `sdk/testdata/check.py` fails without the fix.

**Attempt to break it,** by an independent tester. The first case passed. A second loop gave the rest of files of ten sizes, with and without gzip, and a third gave nothing. Thirty streams that were dropped half read left no descriptor open. It held.
