# streams-15: one waiting upload hung all calls of a Go client

**How it showed.** While `Files.Write` waited for its actor, `Inspect` of another on the same client hung.

**Cause.** A server's HTTP/2 window for a connection was that of one stream.

**Fix.** On servers and clients alike, a connection's window is the sum of those of all the streams that it may have (`rpc.windows`).
Net/http documents only sizes below 4 MiB, and its source takes any that HTTP/2 allows. The test would show a change of that.

**Cost.** A client's window for one stream falls from 4 MiB to 1 MiB, so one download carries at most 1 MiB for each round trip.

**Test.** `TestStalledStreamsHoldUpNoOther` in `internal/base/rpc` fails on 3e6ac60. The case `upload-blocks-go-client` passes.

**Attempt to break it.** A second look only reran the case, which passes.
