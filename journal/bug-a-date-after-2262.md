# `cp` out of an actor turned a date in 2300 into 1901

**Found by** an independent tester of the clients.

**Cause.** `os.Chtimes` counts nanoseconds in 64 bits, which end in 2262.

**Fix.** The seconds are passed to the kernel as they are. A copy into an actor was right already.

**Test.** `TestADateBeyondTheNanosecondsOfAnInt64IsKept` fails without the fix.
