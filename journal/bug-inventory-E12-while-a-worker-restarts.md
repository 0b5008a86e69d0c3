# inventory E12: what an actor meets while its worker restarts

**Open.** The worker's process answers name look-ups, so while it is away the kernel refuses them at once. `TestKnownALookUpFailsWhileTheWorkerRestarts` shows that.

**Considered, not tried.** If the sockets outlived the worker, as in the watchdog, queries would wait for its successor. Dropping the refusal in the firewall would make a resolver try again, after 5 s by default.

**The rest has no new test.** Reads of `/proc/PID/stat` and of blocks that are not yet loaded only wait, and give no error. A worker that is killed while one of its own threads waits for a block [ends that volume](block-server.md), and the actor goes on from its last generation.
