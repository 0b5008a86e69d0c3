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
