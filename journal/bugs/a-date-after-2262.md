# `cp` out of an actor turned a date in 2300 into 1901

**Found by** an independent tester of the clients.

**Cause.** `os.Chtimes` counts nanoseconds in 64 bits, which end in 2262.

**Fix.** The seconds are passed to the kernel as they are. A copy into an actor was right already.

**Test.** `TestADateBeyondTheNanosecondsOfAnInt64IsKept` fails without the fix.

**Attempt to break it,** by an independent tester. It held. Seven dates from 1969 to 2445 went out of a running and a suspended actor, and the former copy back in. Each kept its second, also on a read-only directory and a file of mode 0.
