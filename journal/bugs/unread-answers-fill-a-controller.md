# Unread answers fill a controller's memory

**Open.**

**Found by** a model as tester of the fix for waits on a worker.

**How it showed.** 600 `WaitCommand` calls on an ended command with 4 MiB of output, whose answers nobody read, took a controller from 13 to 3,664 MiB. With readers it took 84. And 750 `WriteCommand` calls of 1 MB, to a command that reads nothing, took a worker from 72 to 771 MiB.

**Cause.** `front/crowd.go` gives a tenant 128 stalled calls for each GiB of the controller's memory, whatever each holds. The worker's share of output ends when it has answered.

**No fix has been tried.** A heavy call could take places by the size of its blocked write. That alone leaves the second before a call counts as heavy, so the proxy also needs a share of bytes that it takes before it asks the worker, as `ListFiles` has. Blocked writes need a share for each actor on the worker.

**Test.** `TestKnownUnreadAnswersFillAControllersMemory` shows the controller's part, with answers of the measured size.
