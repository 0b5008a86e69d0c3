# Java in a sandbox could not kill its child after a move

**Showed as** `isAlive` false and a `destroyForcibly` that killed nothing, in bubblewrap. Java knows a process by its pid and start time.

**Cause.** A restore [covered](../what-programs-read-of-themselves.md) `/proc/PID/stat` only in the actor's own proc. A sandbox's proc, and its copy of the actor's, showed the new host's times. A sandbox's proc also had the host's `boot_id`.

**Fix.** A restore covers each process in each proc that a path leads to in a sandbox. The file's inode number now also holds the depth of the pid namespace, and the server takes the ids at that depth from `status`. So it still needs no state, and holds nothing of the sandbox. The broker puts the actor's boot id on each proc that it mounts, once the cluster's version is 7, and a cut saves that like any bind.

At first a cut left that cover out too, and the restore laid it anew wherever a path led. sandbox-runtime, in the suite of real programs, then found a line of its `mountinfo` gone: that of a proc which it had mounted another on.

**What covers would have broken,** by the kernel's rules. The first three have a story in `TestProcs`.

| What | Why | Now |
|---|---|---|
| `umount` of a proc | A mount with children is busy | An unmount that is not lazy passes the broker, which takes the covers off and lets the call go on |
| A proc in a sandbox within a sandbox that has its own root | The further user namespace locks the covers, and the kernel wants a proc without locked mounts | On `EPERM`, if a proc there has only covers, a bare proc lies out of reach in it during the call. A program's own mask still refuses it |
| A `stat` that was open at the cut | It was opened before the covers, with the entries of zombies. A test that reads its clocks all the time found that | It is opened with the other files |
| A program's mount on a covered `stat` | A cut would have dropped it with the cover | It is refused, as on the bare file |

The broker opens the target of each such unmount. Once in `TestMounts/covered` the call then failed with `EBUSY`, most likely because a child that the worker had just forked held a copy of that descriptor. The broker now waits for such children.

| Other option | Why not |
|---|---|
| Read the line from the sandbox's proc | The server would keep that mounted, and a new worker would have to find it again |
| Lay each cover on a mount namespace's file, which no copy of a namespace takes along | Only reasoned about: it needs a spare namespace for each |
| Cover the boot id only from the first restore on | Two sandboxes of one actor would then differ, and each would see its host's |

**Cost.** For 400 processes in bubblewrap, all covers took 76 ms of a restore of 4.8 s, in one run on busy cores. The best pause of 7 was 42 ms before that restore and 36 ms after it.

**Left.** A proc that is mounted after a restore, for a pid namespace from before, shows the new start times until the next restore. An actor that the release before started has no filter for unmounts until its next restore, so a proc that it mounts meanwhile needs a lazy or recursive one. An unmount that fails for another reason has still taken the covers off. If the worker is killed during a mount with a bare proc, that stays until the sandbox ends or is restored.

**Tests.** `TestProcs` and `TestStartTimesInASandboxOutlastARestartOfTheWorker` in `engine/nest`.

## Attempt to break it

| Tried | Outcome |
|---|---|
| Bubblewrap started on a new worker, and moved to one of the released version 6 | **Broke.** That worker restored the boot id's cover, and then refused every checkpoint and move as "a mount of or on an entry of /proc". It could not be drained, and its death lost all work since the move. The cover now waits for the cluster's version: `TestNoProcGetsTheBootIDWhileVersion6Runs` |
| A cut while the bare proc is mounted, as after the worker's death in that call | **Broke.** The restore gave the closed directory to the actor's root, so the sandbox could list all the actor's processes. A cut now leaves both mounts out: `TestARestoreOpensNoBareProcToASandbox` |
| 25 kills of the worker under three loops of nested sandboxes | No command failed, and no kill fell into that call |
| Start times in a sandbox of version 6, through moves to and fro, a death, a fork and a rollback | Right on every new worker |
