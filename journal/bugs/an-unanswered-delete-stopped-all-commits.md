# One unanswered DELETE stopped all of an actor's commits

**Found by** a tester of 13a1cdef.

**How it showed.** On a bucket without `s3-size`, an actor grew, and one DELETE of a filler got no answer. The actor was not committed while that connection lasted, and `inspect` showed no problem.

**Cause.** Only `blob.Retry` gave calls a deadline, and `Writer.tryRoom` deleted outside it. Some twenty other calls are outside it too, with whatever deadline their callers have.

**Fix.** That deletion is retried like its put. Every request outside `Retry` ends after 12 s in which neither its body nor its answer has moved (`blob/silence.go`).

**Rejected.** The same watch on retried calls. A body that lies in the socket's buffer shows no progress, so on a narrow link it would cut attempts short that the upload window has allowed for.

**Cost.** A timer for each request outside `Retry`. Packs and swaps are inside.

**Tests.** `TestNoCallWaitsForEverForASilentServer` and `TestACallThatAdvancesGetsAllItsTime`, in synthetic time.
