# inventory A6: a blocking transfer ends short under a filter, or during a load

**Showed** in the tests below, as a blocking `write` that returned a part of its length.

**Cause.** A thread with its own seccomp filter was never sent on to the rest of its transfer, as the filter might kill it for that. During a load on demand threads are traced, so a signal that the program ignores interrupts them.

**Fix.** The stop runs the thread's filters on the very calls that it would make (`x/net/bpf`). If they allow the rest, it is made; if they refuse only `ppoll`, the thread waits in the transfer itself. At the end of a load, an ignored signal that has cut a transfer short is dropped, and the rest is made in the same way.

**Cost.** A filtered thread that is leaving a transfer costs one request for each filter. Without `ppoll`, a handler with `SA_RESTART` lets the rest go on where the original call would have returned its count.

**Not done.** A filter that refuses the rest leaves the short count. So does an ignored signal that wakes one thread during a load and is taken by another. `splice` and the other calls that may return short anyway are unchanged.

**Tests.** `TestACutShortensNoWriteThatAFilterLetsGoOn` and `TestAnIgnoredSignalShortensNoWriteDuringALoad` each fail without their fix.

**Attempt to break it.** A second look only read the change and ran its tests again, and found nothing.

`TestKnownACutShortensSomeTransfers` shows the short count under such a filter, and that of `pwritev2`. The two remainders during a load have no test.
