# known-11: a tracer on the main thread

**Showed** as an engine test that hung until its timeout, about once in 25 runs.

**Cause.** `serveDeputy` locked its thread only after the main goroutine could have left the main thread. A tracer could then get that thread, which Go never ends, so its tracees stayed held and `awaitEnd` polled for ever.

**Fix.** Package `helper` locks the main goroutine in an `init`, the one place where it is sure to be on the main thread. That made the detour in `OnOwnThread` needless. `awaitEnd` gives up after 10 s, and kills a deputy whose thread is still there. No test forces that bound.

**Cost.** None.

**Test.** `TestNoOtherGoroutineGetsTheMainThread` in `internal/engine/helper` fails without the `init`.

**Attempt to break it.** A second look read the change, and ran one engine test in six loops of 200 s side by side. None hung.
