# What testers found in version 7, and in its fixes

All testers were models that had not written the code. Each find has its file in [`bugs/`](bugs), and each open one a row in the [known issues](../docs/known-issues.md).
Their machine was overloaded throughout, so pauses got no verdict.

| Part | Finds | Of those, caused by a fix | Left open at first |
|---|---|---|---|
| 13a1cdef: records of 110 faults and 28,600 answers, with failing disks | 4 | | A frozen file system; a refused first commit after a restore |
| 13a1cdef: clients and gateways | 5 | | An edited system file's inode number |
| 13a1cdef: the operator's tools | 8 | | A rebuild that fills the store; a late quota; revocations after a backup; ended credentials; a bucket's fill |
| The fixes to the store's answers, keys, secrets and forks | 4 | 3 | A fork's wait once its copy goes |
| The rebuilt proxy, and the hub | 4 | 2 | A very slow reader behind the hub, with `--direct` |
| The fixes to builds | 5 | 2 | An old worker's layer in the cache |
| The fixes to copies and commands | 6 | 6 | A killed copy's renames; an old client's stages. The fix for E2B's images was taken back |
| The fixes to takeovers and moves | 1, by reading | 1 | Two older losses of a forced drain |
| The fixes to Kubernetes, revocations and credentials | 3 | 2 | Evicted holds; a node that is cordoned before its worker joins |
| The fixes to failing disks, and the second ones to secrets | 4 | 3 | A lost page of a log that the store has |
| The fixes to clients, and the second ones to copies | 2 | 1 | A second signal ends a copy; in an outage of the store, the first waits for its checkpoint |

The records lost nothing that had been acknowledged. They judged 130 of the 379 promises.

## What the fixes cost

13a1cdef and d7f1a972 ran in turn, three times each, on 32 cores with a local cluster of three workers. The host starved the first run of d7f1a972, which gave all its maxima.
Deaths are from `stet bench --workloads c --paces hot --memory 512MiB --files 100MiB --deaths 2`. The rest are the command line's wall times, and a blackout is the longest gap in the actor's own clock. The small actor has 8 MiB, and the busy one rewrites 100 MB/s of 400 MiB.

| Median and range of the runs' medians, in ms | 13a1cdef | d7f1a972 |
|---|---|---|
| Work lost at a death | 2587 (2436 to 2634) | 2402 (2261 to 4256) |
| Until it runs again | 1486 (1475 to 1498) | 1514 (1498 to 1588) |
| Small: blackout | 375 (341 to 376) | 347 (315 to 649) |
| Small: checkpoint | 66 (64 to 80) | 64 (56 to 116) |
| Small: resume | 190 (185 to 214) | 184 (164 to 388) |
| Busy: blackout | 757 (626 to 811) | 678 (567 to 1100) |
| Busy: move | 6548 (4700 to 7210) | 5092 (4286 to 8246) |
| Busy: checkpoint | 1021 (623 to 1034) | 1121 (1045 to 1403) |
| Busy: suspension | 997 (965 to 1833) | 1231 (1074 to 1786) |
| Busy: resume | 331 (270 to 520) | 314 (304 to 476) |
| `exec true` | 68 (67 to 90) | 68 (56 to 134) |
| `cp` of 50 directories in | 148 (140 to 153) | 160 (132 to 289) |

A busy actor's checkpoint and suspension were slower in all three pairs, and were not profiled. A suspension's rounds now pass through the spool. Another maker's service, slow stores and many actors were not measured. The times of template builds were inconclusive.

## Leads that nobody has followed

- Durable gRPC through nginx missed its deadline in 5 of 44 calls under a rule, with deaths, and in none of 49 without the rule.
- Two failovers took 64 and 80 s at a load above 200. Their repetitions took 46 and 16 s. With 8 MiB spare in the store, both releases lose the follower's cut.
- At such a load, a worker's restart just after a move once ended its lease, and the actor went back.
- A panic in a goroutine that a call starts, as for descriptions, usage, exports and forks, still ends a controller. None is known.
- Binding a secret at its first rule changes no stamp, so a recovery may unbind it.
- Where a head has a recovery's mark, a new writer cannot spool before its first commit.
- A large cut that was lent before a follower was named can delay the next cuts: 27 s for 1.3 GB, in the simulator.
- A Node reader of HTTP/2 with back pressure lost a reply's end at a gateway's stop, in both releases. That may be Node's own doing.
- The worker's copy of its program takes 82 MiB of its disk and grows with the binary, so tests on small disks come closer to their limits with each release.

## Tests that were changed to fit

A second reader found the first weaker, since a fault that shows in one actor of 15 would now pass. It also found gaps in the last two, which were closed, except that no test has a chunked body that looks like a request.

| Test | Change, and why |
|---|---|
| `TestATrialKeepsNoCutFromAFollowerWhileTheStoreIsSilent` | It tries again on a new cluster, and no longer on the same. About one actor in 15 never met the silent store, also on 13a1cdef. We suppose that its trials find all their pages on the worker. It has since lost its retries: the actor starts a new program in the outage, about which a trial must ask the store. It also demands that the follower get a cut, and that no trial last its full 20 s. `TestATrialWaitsForPagesOnlyAsLongAsItsPatience` covers reads of pages. |
| `TestAResumeWaitsForRoomOnTheWorkersDisk` | Its disk has 288 MiB, as the binary's growth had left too little of 256 for the first actor. |
| `TestARuleChangesNothingButItsHeader` | Its requests' bodies no longer look like requests, which now ends a connection. |
| The tests of the hub and of an injected connection's end | Their uploads are smaller, to fit the new bounds on buffers. |
