# Dropping nodes from before version 6

**Problem.** Each gate for version 5 or 6 was a second way through the code that no cluster of today takes, and the rework of saving would have had to keep them all.

**Deleted.** About 790 lines of the product and 380 of tests, and 55 of generated code. About 350 and 180 came in, half of the former for the refusals below. A review had guessed at 950.

- All 17 named versions in `base/version` and four elsewhere, with their branches: frames without codecs, whole states, cuts that wait for host files, the weaker stripe codes, single notes, feeds without copies, long sandbox names.
- The shell scripts for file calls. They also served a host that could not keep the file program, which is now an error.
- `leader.Succession`, `wire.Level`, `steady`, the pieces header, whole lists of holdings in pings, `tunnel.Streaming`, the probe of an egress node before each durable connection, and the stand-in for `GetPast`.

**What had to stay.**

| What | Why |
|---|---|
| Every reader: unnamed frames and extents, single notes, `noted`, an index that is not sealed, signers marked `true`, long sandbox names, heads without wishes | Stored data |
| All that deals with older block servers, sandboxes, annexes, holders, spools and records | They outlive any number of upgrades in place. `Volume.ResavesAll` still keeps an actor of version 4 from running ahead |
| `Brief` in pings, `takes_changes`, and `cluster_version` in the answer to `Authenticate` | Version 6 reads them |
| The deposing of a controller that is older than the index | Version 6 beside 7 |

A few tolerances of a line each are left too, where an absent field or header costs nothing to accept, as in `placement` and the clients.

**`Oldest` meant two things.** It was the oldest peer, and also the value of "not told yet". With the constant merely raised:

- A new worker would have reported 6 as the version that it had heard, and an older leader takes a worker's word. That would have raised a cluster of version 5 for good. So `Cluster.Heard` is passed on, and `Load` only decides what to write.
- The index would never have been given its version, as 6 was no rise, and so never have shut older controllers out. Likewise the roster's level. Both now compare with the stored number.
- A store node would have stamped its disk at its start, before it could know that it must go back.

**Stopped or running?** An index or a roster below 6 does not tell whether the older nodes still run, and a stopped cluster must open.

| Option | Verdict |
|---|---|
| Refuse all such data | Breaks the promise that stored data opens |
| Go on, and shut the older nodes out | One new controller that wins an election would freeze every actor, with no way back |
| Go by the halt that `down` leaves | A cluster whose nodes were all killed has none |
| Look for older nodes first | Chosen. A store node asks its members. A leader only listens for 3 s, as every node calls it each second. That costs one start 3 s |

An older node that is cut off during that look is shut out afterwards, which costs what its death would.

**Checked** with real binaries.

- In a running cluster of version 5, this build in place of a store node, a worker, the gateway, one controller and all three: each exited with the reason. Version 5 took each place again, and the actor kept its epoch.
- `test/check/earlier.sh` from versions 4 and 5.
- The upgrade tests from d18bb8b5 in both orders. The longest request took 0.9 s. `TestUpgradeKeepsAHotActorFollowed` is new.

The suite has the leader's refusals (`TestNodesBelowTheOldestVersionAreRefused`, `TestAnOutdatedIndexIsLedOnlyIfNoOldNodeCalls`). The exits of a worker, a gateway and a store node were seen only in those runs.

## Review

The rewritten assertions are as strict as before, and no reader of the store, the snapshots or the index was deleted. The reader of single notes had lost its only test, and has `TestASingleNoteOfVersion5IsRead`.
