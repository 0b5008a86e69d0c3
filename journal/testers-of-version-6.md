# What testers found in version 6

All testers were models that had not written the code. Each fixed find has its file in [`bugs/`](bugs). Each open one is a script under `test/known`, whose head gives its trigger and cause.

| Part | Finds | Of those, caused by a fix | Still open |
|---|---|---|---|
| The changes after eef90c09, and upgrades | 10 | 7 | Two gaps of the feed |
| The TypeScript and Go clients, and E2B's URLs and ports | 12 | 0 | An upload's draft after a restart |
| A record of 32 minutes, 408 faults and 102,547 requests, with directed attempts | 7 | 0 | A late file call after a rollback; a copy's draft; `RLIMIT_CPU` |
| The fixes to memory, tmpfs and workers' disks | 6 | 6 | |
| The fixes to `restart`, resting and secrets | 4 | 3 | A secret in a shared snapshot's environment |
| The fixes to the store | 6 | 4 | Damaged footers on two nodes; an empty start that still vouches |
| The fixes to connections | 6 | 5 | A two-way stream of HTTP/2 that waits for its reply's end |
| The upgrade, and the later fixes to calls and clients | 3 | 2 | |
| The fixes to debuggers, Landlock and followers' cuts | 6 | 3 | A failed early rebuild; queued signals; a Landlocked terminal |

The long record lost no acknowledged checkpoint or durable write, and judged 110 of 231 promises. Its pauses were 103 ms at p99, at a load of up to 175 on 32 cores.
Two rolling upgrades from eef90c09, with old and new leaders in turn, lost none of 1,612 acknowledged writes.

Two fixes stay although they made a case worse. The scrub that finds damaged footers replaces one that lost data unseen, and the held stream replaces a silent loss of uploads.

## Tests that second readers found weaker

| Test | How |
|---|---|
| The simulator's check of adoptions | An adopted cut's rebuild must have ended, and no longer have succeeded. So nothing checks that such a cut can run. A trial restore would close that. |
| `TestAWitnessThatIsLostIsNotWaitedFor` | The node now waits for an operator to vouch. Its check of the data is the same. |
| `TestMounts/crowded` | It has 140 binds in place of 140 file systems, which took over a minute on a busy host. That time is an open lead. |
| `TestACutWaitsForALingeringClose` | It covers only routine cuts. Making others wait lost work at a `down`, so that part of the bug is open again. |
| `TestKnownAPauseVisitsEachOfACrowd` | It counts a pause's work, and no longer compares its time with 100 ms. |

## Leads

- One of about 600 core dumps still lacked `WCOREDUMP` under checkpoints. [Moves did that](bugs/a-move-took-a-core-dumps-flag.md).
- With 50,000 files in a sandbox's tmpfs and `--interval 1s`, an idle actor stood for 5.5 to 7 s of 10, against 4.3 to 5.5 before.
- A rollback that finds its tenant over its quota drops the states that earlier rollbacks had left, in silence.
- `TestARetiringNodeEndsNoReplyOfHTTP2` failed once at a load of 170. By reading, `holdRequest` takes a client that lags with its window updates for one whose replies are over.
- No tester has tried workers whose host directories differ, early offers, `--vouch`, or late requests under real partitions.

## The second set of testers

These came with the trial restore and the fixes beside it. The tables above are as they stood before.

| Part | Finds | Of those, caused by a fix | Still open |
|---|---|---|---|
| A record of 222 faults and 37,107 requests, with directed attempts | 4 | 1 | The command of a state without processes |
| Clients, E2B and the gateway | 9 | 3 | |
| Upgrades, exports and a recovery | 0 | | |
| The trial restore, and workers' disks | 9 | 5 | A restore that blocks shows late |
| The fixes to the store | 4 | 2 | |
| The fixes to connections, with a record of 128 faults | 4 | 2 | A forced drain's resets; an upload at a retiring node |
| The fixes to defaults and bundles | 3 | 3 | |
| The fixes to calls and E2B; leaders, waits and hosts' directories | 3 | 2 | Unread answers fill a controller |

Neither record lost acknowledged work, and no durable connection was reset or repeated an effect in 24,820 requests. The first judged 108 of 231 promises. Its pauses were 111 to 244 ms at p99, at loads of 69 to 286 on 32 cores.
Rolling upgrades from both earlier releases undid none of 10,817 answered requests, on the build from before these fixes.

**No tester has tried** the changes of keys, the encryption of earlier packs, revocation of a live node, the list of `/etc`, the 6+6 code, halts and cordons through a lost index, or a power cut that drops unsynced writes. Two testers lost most of their time to their own tools.

| Weaker test | How |
|---|---|
| `TestAcknowledgedWritesSurvivePowerLoss`, `TestAPowerCutWaitsForEveryDiskOrAnOperator`, `TestGroupsSplitThroughFaults` | An operator vouches where the store had come back unaided. That is the fix's cost. |
| `TestAnUploadFailsIfItsActorOfHTTP2IsLostAfterTheReply` | It has lost its body of unknown length. |
| `TestAnExitBehindAStuckCheckpointIsRolledBack` | It forces the rollback, and ignores how the plain one ended. |
| `TestTwoControllersFromBackupsCostNoActorAnything` | [It leaves out an order that crashes](bugs/controllers-from-backups-crash.md). It has had no second reader. |

Leads:

- The list of `/etc` lacks `machine-id`, `environment` and PostgreSQL's directories.
- Blocked writes to a command hold about 1 MiB each of a worker, with no share.
- An actor without durable connections lost 3 of 144 closed uploads, perhaps beyond the 16 MiB that a cut keeps.
- A backup that is copied over a store's directories restores nothing, and the manual does not say to empty them.
- A use in a sandbox's last second resumes it, which could undo a `pause` at that instant.

## The third set of testers

The tables and leads above are as they stood before.

| Part | Finds | Of those, caused by a fix | Still open |
|---|---|---|---|
| A record of 313 faults and 62,988 requests in 32 minutes, with directed attempts | 5 | 0 | |
| Each of the operator's procedures, with a slip | 7 | 4 | |
| Clients, E2B and ordinary programs | 6 | 4 | |
| The fixes to shares, `/opt`, exports and the feed | 3 | 3 | |
| Followers and full disks | 4 | 1 | A restart on a full disk, after a command |
| Processes | 4 | 2 | A stopped process that gdb has continued |
| The store and the controllers | 4 | 1 | A new leader that hears no store node for a minute ends the way back |
| Connections | 4 | 0, and one was widened | A suspension after a forced drain |
| Calls and placement | 4 | 2 | A move that the feed misattributes; 7 s of a delayed write |
| Repairs to recovery, and upgrades | 2 | 2 | |
| The last repairs | 1 | 0 | [Bytes in an egress node](bugs/a-move-forgets-bytes-in-the-egress-node.md) |

Two fixes were undone for what testers found: that of `RLIMIT_CPU`, and `--accept-loss` as a way to vouch.

The record lost no acknowledged write. It repeated 51 of 888 outbound effects, each beside the death of an anchor, a `down` or a suspension, which its checker excuses. It gave no verdict on 134 promises, the pause among them.
Rolling upgrades from both earlier releases, with faults of the controllers, failed none of 2,153 calls and lost none of 421 confirmed writes.

| On the build from before most of these fixes, at loads of 100 to 240 | Result |
|---|---|
| CRIU's suite | 290 of 293 pass, and none is wrong |
| Codex, sandbox-runtime and Chromium, through 20 moves and deaths | All went on. **The test failed:** one of 863 checkpoints did, as Chromium's new inotify watches took too long to find, and the bound is one in a thousand |
| The testers' 367 scripts from earlier releases | 358 pass and 7 fail. Two cannot run: one needs AMX, and `fsck-stops-at-damage` misses its set-up |

| Weaker test, by a second reader | How |
|---|---|
| `TestTheControllersOutliveTheDisksOfMostByThemselves` | It hung once, and now waits until all share one log. That hides a fault: for some seconds a controller with a rival log is listed as `ready`. |
| `TestTwoControllersFromBackupsCostNoActorAnything` | It has its order back, but allows any number of restarts. |
| `TestAnExitBehindAStuckCheckpointIsRolledBack` | As above. On a real cluster the plain rollback gave no answer in 60 s. |

`TestCommandsReachAnActorWhoseMoveWaitsForTheStore` failed once in about 30 runs. It now begins its move before the store is cut off, and passed 60. The cause is inferred.

**No tester has tried** a worker's clock through a restart, lost objects of the feed, raised settings of a host, stopped helpers, a store node that metadata has filled, or a power cut of a worker's disk.

Leads:

- An instance that outlives a forced stop may pass its later cuts untried, as `Instance.Hurry` is never taken back.
- A sandbox of 1,200 processes had no checkpoint after 60 s on a loaded machine. It took 32 s while an untried cut could pass.
- The workers' proof of the store's past is lost if a leader dies between its first pulse and its next write to the index.
- A traced thread can run on if a sibling begins a job's stop during a pause.
- A dead zone's groups moved after 12.5 minutes, where the manual says 10.
