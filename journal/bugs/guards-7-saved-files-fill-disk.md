# Reading a stopped actor's files filled the worker's disk

**Cause.** Such a read runs the actor's own `tar` on a throwaway volume. Only running instances were in the sharing of the disk, and only they got `--cpus`.

**Fix.** A throwaway volume is counted before any command runs. Together they get only what the worker has for further actors, and each at least 16 MiB. Fetched blocks cannot be refused with `ENOSPC`,
so one that holds over 32 MiB when that room is gone is ended. It has its actor's limit on processors. A new actor's volume is counted before `--copy` is unpacked, and a lack of room there is the worker's fault, not the actor's.

**Cost.** A large copy out of a stopped actor fails on a worker that is nearly full.

**What is left.** Throwaways count against no tenant's quota. A restore is counted only once it runs, as before.

**Test.** `TestReadingSavedFilesLeavesTheWorkersDiskToActors` fails on the released binary. The case passes.

**Attempt to break it.** A second look copied 300 MiB into a new actor on a worker with 256 MiB. That is refused by name, and a neighbour still writes and is saved.
`TestACopyIntoANewActorLeavesTheWorkersDiskToTheOthers` fails on the released binary. The case passes again.
