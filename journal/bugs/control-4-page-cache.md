# Page cache counted as needed memory

**How it showed.** An actor of 1 MB that had written 400 MB stayed `pending` beside a worker with 256 MiB.

**Cause.** Workers reported the cgroup's whole charge.

**Fix.** They report its anonymous and shared memory. `inspect` still shows the charge.

**Cost.** A worker's `memory` setting no longer counts page cache.

**Test.** `TestPageCacheIsNotMemoryThatAnActorNeeds`. With the binary of 3e6ac60 it never got past its last wait. The case passes.

**Tried.** Two earlier forms of the test passed on 3e6ac60, on a sample from the middle of the write. Placing an actor on the roomiest worker although it does not fit was left out: it could make that worker's other actors lose work.

**Attempt to break it.** A second look read the fix and ran the case again, which passes. It found nothing.
