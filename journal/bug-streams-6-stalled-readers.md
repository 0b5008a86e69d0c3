# streams-6: one tenant's stalled readers hung every call to a worker

**How it showed.** With 300 unread `Logs` streams, another tenant's `checkpoint` on that worker got no answer. Eight stalled downloads from an exited actor blocked every `cp` from a stopped one (also guards-16).

**Cause.** The streams' windows of 4 MiB used up the window of the one connection from a controller to the worker. And the worker's eight places for reading saved files had neither shares nor a limit on the wait.

**Fix.** A connection's window covers all its streams (see [streams-15](bug-streams-15-upload-blocks-client.md)). There are 16 places, shared by tenant with package `fair`, and a call waits a minute at most.

**What is left.** A stalled stream holds up to 1 MiB of a controller's memory, and nothing bounds a tenant's number of streams.

**Test.** `TestStalledStreamsHoldUpNoOther` in `internal/base/rpc` and `TestOneTenantsReadersOfSavedFilesHoldUpNoOthers` in `test/e2e` fail on 3e6ac60.
The cases `stalled-readers-block-worker` and `stalled-downloads-block-saved-files` pass.

**Attempt to break it.** A second look reran the case `stalled-readers-block-worker`, which passes. `test/known/stalled-streams-fill-controller.sh` shows what is left.
