# A lowered limit on memory kills nothing on Debian's 7.3

**Showed** in `make test-kernels`: `TestNoGroupFillsTheRoomThatItsPagesInSwapHaveLeft` failed 5 times of 5 on 7.3.11 with cgroup v2, and passed on 6.12.117.

**Cause.** Newer kernels neither reclaim nor kill in a write to `memory.max` whose file has `O_NONBLOCK`. Go sets that flag on every file that its poller takes, and a cgroup's files can be polled.

**Fix.** Package `cgroup` opens the files that it writes with `unix.Open`.

**Test.** That test, which needs swap and such a kernel, and so shows the bug only in `make test-kernels`.
