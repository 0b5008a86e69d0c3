# guards-11: a worker's key could make tokens that outlived it

**Showed:** with a worker's bundle, a hash was added to `access/tokens`. It still worked after `node rm`.

**Cause:** the store authenticated a request and never authorized it.

**Fix:** `s3/permit.go`. A derived key reaches only the cluster's bucket, and under `access/` only reads the two lists of revocations. Nor does it reach `control/`, or write `recovery`. The check covers single requests, multipart uploads, each key of a batch deletion, and each key of a commit.

**Cost:** none measured. It holds once every store node is upgraded, and not in a cluster whose workers still hold the store's own key.

**Tests:** `TestAWorkersKeyOnlyReadsRevocationsAmongWhatGrantsAccess` and `TestAWorkersCommitsTouchNothingThatGrantsAccess` fail without the fix.

**Left:** a worker's key still writes any head, pack, lease and image entry, since any actor may be placed on it.

**Attempt to break it.** A second look compared every key that the cluster stores, and every operation of the S3 layer, with what a worker may do, and reran the case. A worker can list the names under `access/` and `control/`, but not read or write them. The guards of [store-5](store-5-fenced-instance-deletes-survivors.md) are closed to it too.
