# A cut never tried its restore

**Found by** a model as tester, who showed about twenty states that were acknowledged and never ran again. Each was mended by itself, and more were left: a network setting that is raised, used and lowered; a confined process's working directory in another's `/proc`.

**Showed as** an actor that stayed `pending` after its host died, or a `resume` that failed for good.

**Cause.** Only a hand-written list refused cuts. A restore repeats calls, and a namespace, a Landlock domain or a debugger is back in place before some calls that it forbids.

**Fix.** A cut of a new shape is rebuilt on its own worker before it is spooled or uploaded (`node/actor/trial.go`).

- The copy reads the cut's changes over the writer's last generation (`page.Overlay`). To read the uploaded cut, as a move does, would have missed followers' cuts, and those that their commit carries.
- A shape is a set of traits (`engine/traits.go`), and not one hash. A hash of a build's state is new for each combination of its processes, and the set is soon complete: a loop of pipelines in a tmpfs was tried at 6 of 40 cuts, and seven real programs under bubblewrap at 5 to 17 of their first 300 or so, with no failure. An instance begins with the traits of what it was restored from.
- The copy has its own ID, volume, cgroup and closed link, and spare device numbers. Its volume never loads unasked, which could have filled the disk.
- A failure to build the sandbox or read the pages, a host's lack of descriptors and a timeout are mistrials. At first [the cut then passed](an-untried-cut-was-acknowledged.md). A call that has slept for over 10 s at the timeout is a failure: a full backlog blocks `connect` for ever.
- After a refusal only a trial lets a cut pass, because the cause may be in no trait.

**Tests.** `TestACutThatCannotBeRestoredIsRefused` and `TestAFollowerIsSentNoCutThatCannotBeRestored` fail without it. Also `TestAWorkersDeathInATrialLeavesOnlyTheActor`, `TestOnlyNewKindsOfSandboxedWorkAreTried`, `TestWhichCutsAreTriedAndRefused` and `TestAPreviewHasWhatTheCommitWillHave`.

**Cost.** The commit of such a cut waits for a restore: 0.3 to 2.5 s at a load of over 100 on 32 cores. A suspension's last cut waits stopped. A state that blocks takes 40 s to be refused. Actors without a sandbox or a debugger pay nothing, and are never tried: they are rebuilt with all of init's rights.

**What went wrong at first,** as another model found within half an hour.

| Showed as | Cause | Fix |
|---|---|---|
| A forced drain and a notice lost work on a slow link | Each trial fetched the whole tmpfs, and held the commit for 20 s | Shared memory and tmpfs files are zeros in the copy, and such a stop leaves a trial 1 s: `TestATrialFetchesNoSharedMemory`, `TestANoticeEndsATrial` |
| A failed trial passed its cut | `ENOBUFS` and `ENOMEM` were taken for the host's, though a sandbox's own limits give them too | They are failures |
| No routine checkpoint for minutes after a blocking state had gone | The refusal stood for ten times its trials | It stands for 5 s |
| A follower got no cut for 20 s of a store's outage | The trial waited for the store | It waits 3 s for such a cut: `TestATrialKeepsNoCutFromAFollowerWhileTheStoreIsSilent` |

A trial also asked for spare room on the disk, of which there is none while any neighbour has filled its share. It now asks for what a cache does: `TestANeighbourThatHasFilledItsShareOfTheDiskStopsNoTrial`.

**What it misses.** Another host's directories and kernel; limits that only the anonymous memory would reach, as the copy is hollow; a new combination of old traits, or a count that passes a limit without doubling, other than [a socket's](a-longer-queue-passed-untried.md).
