# guards-5: a small actor made its worker allocate gigabytes

**Cause.** A cut copied each changed and deleted host file into the heap, with a limit for each and none for the sum. Descriptors that share a description were not counted at all.

**Fix.** Such files [stay on the volume](bug-fidelity-11-upgraded-program.md). Without BTF they are still copied, up to 16 MiB in all. Descriptors are counted before they are read, and a cut is refused by name above one for each 256 bytes of the memory limit, or 262,144 if that is more.

**Cost.** One `stat` for each descriptor table in a pause.

**Left.** There is no single budget. Sockets, message queues and [inotify queues](bug-fidelity-8-rarer-restores.md) keep their own bounds, which do not follow `--memory`.

**Test.** `TestDescriptorsCountAgainstTheMemoryLimit` failed without the fix. `deleted-host-files-stall-worker.sh` passes: the worker grew by 75 MiB.
