# guards-11: a worker's key could make tokens that outlived it

**Showed:** with a worker's bundle, a hash was added to `access/tokens`. It still worked after `node rm`.

**Cause:** the store authenticated a request and never authorized it.

**Fix:** `s3/permit.go`. A derived key reaches only the cluster's bucket, and under `access/` only reads the two lists of revocations. Nor does it reach `control/`, or write `recovery`. The check covers single requests, multipart uploads, each key of a batch deletion, and each key of a commit.

**Cost:** none measured. It holds once every store node is upgraded, and not in a cluster whose workers still hold the store's own key.

**Tests:** `TestAWorkersKeyOnlyReadsRevocationsAmongWhatGrantsAccess` and `TestAWorkersCommitsTouchNothingThatGrantsAccess` fail without the fix.

**Left:** a worker's key still writes any head, pack, lease and image entry, since any actor may be placed on it.

**Attempt to break it.** A second look compared every key that the cluster stores, and every operation of the S3 layer, with what a worker may do, and reran the case. A worker can list the names under `access/` and `control/`, but not read or write them. The guards of [store-5](store-5-fenced-instance-deletes-survivors.md) are closed to it too.

## Only what a worker does

A worker's key deleted a suspended actor's head, after which `resume` hung. The rule was a list of what is forbidden. For writes it is now a list of what a worker does, made by reading every call to the store:

| Keys | Most | Why |
|---|---|---|
| `heads/` | Write | Commits, takeovers, and pins in ancestors |
| `data/`, `imagedata/`, `probe/` | Delete | Collection; an import that failed; the probe |
| `hostfiles/`, `images/` | Write | |
| `leases/` and its own name | Write | It only reads others', for tunnels. Only controllers seal them. |

**A wrong guess.** The first form let a worker only swap a head that exists. But a sweep creates the tombstone of a fork that never came, in the released workers too. And a condition stops nobody who can read the tag.

**Left: it still overwrites any head, and deletes any pack** (`TestKnownAWorkersKeyChangesAnotherWorkersActor`). Both ways were only reasoned:

| Way | Why not yet |
|---|---|
| The store compares a head's owner with the key | Any worker may take an actor that rests, and then owns it. Each commit would parse a head, and each deletion read one in another group. |
| The leader signs a grant for a worker and an actor, which each request carries | This would work. Grants must also cover a fork's ancestors and relays, outlive a worker's restart without the controllers, reach running actors before the store demands them, and end with the epoch. A mistake in any leaves actors unsaved. It changes the worker's protocol, its records and the commit stream, and was not built. |

**Tests.** `TestAWorkersKeyDoesOnlyWhatAWorkerNeeds` and `TestAWorkersCommitsDoOnlyWhatAWorkerNeeds`, which extend the two above.

## Only its own actors

By a model that had not written the above. This replaces "Left". `store/s3/owner.go` and `snapshot/heads/title.go` have the rules.

The two ways above each fail alone, and fit together. The head already says who owns an actor, for as long as that holds and through any restart. Only becoming the owner needs the leader's word.

| A worker's | Is allowed if | Why that is enough |
|---|---|---|
| Swap | The head with the condition's tag names it | Commits, handovers, `Accept`, `Reclaim` and giving up are all the owner's. Tags never repeat, so any copy with that tag is exact, and no state machine had to change. |
| Takeover | The new head has a grant: an HMAC by a controller's store key of the actor, the worker and the old head's standing token | The claim changes that token, so the grant is spent. Nothing keeps or renews it, and it costs no call. |
| Pack or deletion beside a swap | It is that actor's | |
| Other put of a pack | The node's own copy of the head names it, or else a linearizable read does | A copy that lags favours only an earlier owner. |
| Other deletion | A linearizable read names it | It is on no commit's path. |
| Host file or image | Its last object does not exist yet | The loser of a race takes the refusal for success. |

A follower and a standby only read. What is left is collection: of an actor that has gone to sleep or elsewhere, of a fork's ancestors, and of forks that never came.
A sweep is safe whoever asks for it, so a worker that is refused has any controller make it. On another maker's service nothing is refused, and nothing changes.

| Not chosen (reasoned only) | Why |
|---|---|
| The store checks that a deleted pack is unreachable, and each change of pins | It would repeat the collector, with its rules for recoveries, relays and bypasses. |
| Packs may only be created, by anyone | No head would be read, but keys can be foreseen: another worker could store the next one first. |
| The leader writes the heir into the head | One more swap in each failover and resume. |
| A chore reads whether to enforce | A node would allow everything for its first seconds. It reads `access/confined` only when it is about to refuse. |

**Found on the way,** by reading.

- A controller applied an edit to the actor that a head's *content* names. So the owner of one actor could have had the controllers unpin another. Such a head now counts as damaged.
- An instance that had lost its head learnt that at its commit. Now its upload is refused first, and it would have tried for ever. That refusal fences it.
- A handover that is sent through two nodes reaches the second when its sender is no longer the owner. It still gets the first answer.

**Cost.** Expanding a head and reading its start takes 13, 20 and 43 µs of processor time with 13, 60 and 256 kept generations, where a commit takes the store about 1,300. A commit waits for no other node unless its own copy is behind.
On a node that lacks the head's group, a pack that travels alone costs one read more. Those sweeps wait while all controllers are down.
An instance whose head has gone back to another worker, in a store that was put back unnoticed, can no longer skip its numbers; the leader still does.
Two imports of one image that end together leave a build until the collection of images finds it.

**Left.** A worker is trusted with the actors that are placed on it, also for a grant that it has not used. It can be first to store a host file under a wrong hash, and can point a tenant's entry at a build of its own (`TestKnownAWorkerCanBeFirstToStoreAWrongHostFile`).
The first needs the store to hash a file across groups. The second needs imports on a trusted node, since an importer makes the blocks. Neither was built.

**Tests.** `store/owner_test.go`, and on a cluster `TestAWorkerIsHeldToItsActorsAndStillCollectsThoseThatLeave`.
With the refusal, the check of a head's ID or the sweeper taken out, those in `owner_test.go` fail.

**Under faults.** The checker broke no promise in 40 random faults, `two-disks-lost` and an upgrade from 235eed42, nor did three rounds of `recoveries.sh`. In the first, four compactions that a handover had overtaken were refused; those now end without a warning.
`upgrade-reversed`, at a load average of up to 235, timed out three requests to a sleeper and broke four connections, and was stopped after five minutes. No log of it has a refusal by the store.
Sandboxes took 7 to 11 s to build at those three requests and at the first two connections; the other two were not traced. It was not run again.

## Attempt to break it, by a model that had not written the fix

It read every write that a worker makes beside the store's rules, and then ran faults on local clusters. Twice no actor could start or fail over at all. Both times the store demanded a grant that the leader could not give, and `ls` said "the object is not this worker's to change".

**An early key, and a store node removed.** `Grant` signed only with a key from which workers' keys are derived, as no other worker seemed to be confined. But once a store node is removed, the store knows workers by their certificates, whatever their key.
So `node rm` of a store stopped every cluster that ddd961b or 5cecbc3 had founded, or whose operator had chosen the key. This was found by reading, and shown on a local cluster that was given such a key. Now any key signs.
The cost is that on another maker's service a claimed head holds the access key's ID and an HMAC by its secret, until the next write. Signing only if `store-peers` is set would avoid that, but a mistake in that setting would stop all starts.
Test: `TestActorsFailOverInAClusterWithAnEarlyKeyAfterAStoreNodeIsRevoked`, seen to fail.

**One controller of 235eed42,** downgraded or installed from an old image after the version has risen. It was listed as `ready`, and did no harm until an election chose it. The manual only warned of that.
Now each controller hears the leader's version in the answer to its announcement. If that is too old and `access/confined` exists, it takes the lead: Raft passes on a follower's request for a transfer, so the old one need not agree. In the user's own etcd it ends the leader's lease, until a newer one wins.
A leader also no longer yields to such a controller, or the two would take turns; that has no test.

| Not chosen (reasoned only) | Why |
|---|---|
| Keep the mark in `control/serial`, which an old leader overwrites | It would also serve a downgrade of all controllers. But confinement would end silently, and the store would read that object at each refusal. |
| Refuse the old controller's announcements | It would still vote, and be elected. |
| A follower gives the grant | Only the leader knows that a lease has ended. |

Tests: `TestAnUpgradeThatIsUndoneOnTwoControllersStopsNoFailover` (with `-old`; seen to fail), `TestALeaderIsDeposedOnlyIfItGivesNoGrantsAndTheStoreWantsThem`, `TestOnlyTheNamedLeaderIsDeposedInTheUsersEtcd`.
With no newer controller up, still nothing starts: a version never falls.

**What held,** once each, with a checkpoint of every running actor after each fault:

- A worker's death together with the leader's, and with a wipe of all controllers; a paused owner; a restart; a move's source or target killed 0.1 and 0.5 s in; the leader's death in a drain, a `run` and an `update`.
- A self-drain with no controller, which lost nothing.
- Seventy forks of one actor on three workers. After the removal of all, no pack was left. A stray pack of a suspended actor waited while the controllers were down, and was gone 20 s after their start.
- Four imports of one image at once, which left one build.
- A change of the store's key, with failovers between the steps, and one worker changed before the controllers.
- A recovery that took back two moves, a fork and a suspension, and a failover after it.
- The rise of the version in an upgrade from 235eed42, during a failover and a loop of `resume` and `suspend`.

Only read: grants hold no time, so no clock matters; a refused claim is a failed start, which the leader repeats with a new grant. No other maker's service was run.
A leader writes `access/confined` once in its term. So after a store is put back from a backup that lacks it, workers are not confined until the next election.

## Host files, images and the mark

By a model that had written none of the above. This replaces what "Left" says of them, and the line above. All of it holds once workers are confined.

### Each part of a host file proves itself

A file is many objects in different groups, so no one operation can check them all and close them to writes. All but the last of these were only reasoned.

| Way | Verdict |
|---|---|
| The store hashes the parts when the count comes | A put that was admitted earlier can land afterwards, and its sender chooses when. |
| Parts may only be created, and the store deletes a set that fails | One wrong part keeps every actor with that file unsaved. And one check's deletion races with another's success. |
| Workers upload to a place of their own, and the store checks and copies | Sound. It takes two more readings and one more writing, within one request, and a collection of leftovers. |
| A controller does that | A first checkpoint would need the controllers. |
| **Each part carries the state of SHA-256 before it** | Chosen. |

A part is a whole number of the hash's blocks. From its state the last part must lead to the hash in its key, and any other to the state that the next part was accepted with. The first must begin at the initial state.
So parts go last to first, and a wrong one needs a preimage of the compression function. The padding holds the length, which fixes the last part's number. A count needs all its parts, and the last must be short.
Nothing wrong ever lands, so there is no window, nothing to squat on and nothing to repair. The state is S3 metadata, so the objects' bytes are as before and any release reads them.
Commits, multipart uploads and direct uploads do not show the store the content, and are refused for these keys. A part may expand to 8 MiB at most there.

**Found on the way.** A worker took every refusal for "another has finished first". With refusals of a second kind that would have acknowledged a checkpoint without its file. It now looks for the count. The same goes for an image's description.

**Cost.** The parts of one file are compressed eight at a time, but stored one after the other, and through a store node. That is once for each file in a cluster's life. A binary of 108 MB took 0.61 to 0.85 s in four runs, against 0.36 to 0.43 s to hash it and store it in parallel, as a seed is. That was with three store nodes in one process, on four cores of a busy machine. On a distant service each 4 MiB costs a round trip.

### The leader enters images

The leader names the build, with the importer's name after an `@`, and the store lets only that worker write it. The leader then makes the entry, and no confined worker writes under `images/`.
The plan was for the worker to answer with its build's name. But then it could name another tenant's, which the leader would delete as a spare. And any worker could list an unfinished build, and write its packs or its description first.

A worker of 235eed42 ignores the header and makes the entry itself; the leader finds no such build, and reads the entry. Without the header a newer worker does the same. A worker that is too old for the cluster is no longer chosen.
An import that waited for another of the same image would have built it again before the leader had entered the first. So it waits up to 5 s for the entry.

### The mark

The leader reads `access/confined` every 3 s, and writes it if it is missing. Writing it after each recovery would miss a store that was put back unnoticed.

**Left.** An importer is trusted with the image that it is asked for, as a worker is with its actors: only a second unpacking could check it. Any worker reads every snapshot, as it may have to restore any. The manual says both.
A host file that was stored before the confinement is checked only by `fsck` and by each restore. A worker of 235eed42 in a cluster at version 5 can store no host file; it gets no actors there either.

**Tests.** `TestAWorkerStoresNoWrongHostFile` and `TestAHostFileCountsAsStoredOnlyIfSomeWorkerHasStoredIt` replace the known test. `TestAWorkerChangesOnlyItsOwnUnfinishedBuilds`. On a cluster, `TestImportsOfOneImageLeaveOneBuild`, which with `-old` also has an old leader and old workers, and a step in `TestAWorkerIsHeldToItsActorsAndStillCollectsThoseThatLeave`.
