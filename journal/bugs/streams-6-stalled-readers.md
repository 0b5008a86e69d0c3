# streams-6: one tenant's stalled readers hung every call to a worker

**How it showed.** With 300 unread `Logs` streams, another tenant's `checkpoint` on that worker got no answer. Eight stalled downloads from an exited actor blocked every `cp` from a stopped one (also guards-16).

**Cause.** The streams' windows of 4 MiB used up the window of the one connection from a controller to the worker. And the worker's eight places for reading saved files had neither shares nor a limit on the wait.

**Fix.** A connection's window covers all its streams (see [streams-15](streams-15-upload-blocks-client.md)). There are 16 places, shared by tenant with package `fair`, and a call waits a minute at most.

**A controller's memory.** Each unread stream held 1 MiB there, and nothing counted them: 150 held 180 MiB. Tenants now share 32,768 calls on a controller, and 1,024 heavy ones: those that for a second mostly wait for their reader,
or have brought 256 KiB unanswered. One past its tenant's share is cut off. Refusing only new calls would not do, as a quiet stream can begin to flow later. Logs come through windows of 128 KiB, and the same 150 hold 45 MiB.

**Cost.** A tenant has at most 512 slow transfers at each controller. Logs take a second connection to a worker.

**Later.** Those bounds refused a large ordinary tenant, and missed a call that is answered all the time. [Both are fixed](guards-shares-by-tenant.md).

**Test.** `TestStalledStreamsHoldUpNoOther` in `internal/base/rpc` and `TestOneTenantsReadersOfSavedFilesHoldUpNoOthers` in `test/e2e` fail on 3e6ac60.
`crowd_test.go` in the controller covers the shares, and `TestAnUnreadStreamOfANarrowPoolHoldsLittle` the window.
The cases `stalled-readers-block-worker` and `stalled-downloads-block-saved-files` pass.

**Attempt to break it.** A second look reran the case `stalled-readers-block-worker`, which passes.
