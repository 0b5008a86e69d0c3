# Encrypting snapshots

**Problem.** `grep` found an actor's API key on every store node, also after its removal, and any worker's bundle read every tenant's memory. Tenants' code shares a kernel with that bundle on every host.

## Keys for forks

A controller makes a fork from a committed generation, and the parent's worker never hears of it. So the parent cannot change its key at that moment, and the fork's key must be narrower by construction. These were weighed on paper.

| Option | Verdict |
|---|---|
| The fork gets its parent's key | A tenant's copy would read all that a template does later |
| Encrypt the shared packs again | A fork would take as long as its data, and share no storage |
| A key for each generation, of which a fork gets those up to its own | My first plan, and wrong. A hot actor spools later cuts under the number of the generation that is being committed, and a fenced instance writes under its successor's numbers. `TestAForkOpensNothingThatItsParentWritesLater` has the first case |
| A key for each pack, listed in the fork's head | Exact, but 48 KB for 6 GB, in a head that each commit sends |
| **A key for each pack, as a leaf of a hash tree over its writer's serial numbers** | Chosen. The manifest lists the packs already, and a range of serials takes a few nodes |

The head keeps only the ancestors' secrets and the ranges, wrapped, and a controller derives the nodes. A fork's range is cut to its parent's, so a worker gains nothing by listing others' packs in a manifest.
The price is that a frame which is copied to another pack is decrypted and encrypted again, and that a removed parent's secret lasts in its forks' heads. A pack's key takes 5.7 µs.

## Nonces

They are random, and 96 bits long. A counter or the offset would save 12 bytes a frame, but would rest on no name being used twice, also after a recovery or a copied machine.
One key covers one pack, with a few thousand frames at most, so a repeat within it has a chance of about 2^-72.

## What stays plain

- **Manifests.** They hold packs' names and sizes. So collection, quotas, pins and followers needed no change and no key. A follower that keeps a [mirror](mirrors.md) does get the key.
- **Checksums** stay, and are of the encrypted bytes. The tag could replace them, but then a follower could not verify what it stores, and a wrong key would look like damage, to which a worker responds by saving everything anew.
- **Host files.** Every actor can read them on its host, and the store checks each part against the file's hash, which it could not under a key.
- **Images.** They are a tenant's and not an actor's, so they would need keys and a delivery of their own. That is not built, and the manual says so.

## Delivery

| Option | Verdict |
|---|---|
| The worker asks the leader | The leader would have to know who may: owners, standbys, the targets of moves and readers, also those of an earlier term. A move would need a leader |
| **The key comes with the order** | Chosen. There is no call to abuse, and no further round trip in a failover |

My first version also sent the key with the order to move, for the source to pass on. But only a worker's report says that it runs an actor, so any worker could have claimed one and asked to be drained.
The source now passes on the key that it has, and the leader supplies the target itself if the source is older than the key.

Workers may give each other orders, so a worker finds a key by the fingerprint in the head, and a false one is never used. An instance keeps its key in its own directory, beside its plain volume. That is what saves actors through a restart without controllers.

## The cluster's key

A root key in the store, wrapped by the operator's, would make a change one write. But whoever had the old key and one old copy of that object would keep everything for good. So each head is wrapped again, in a swap that disturbs no owner.
The leader uses a new key only once every controller has announced it. A key is only ever made on the operator's machine, so an upgraded cluster cannot encrypt under one that nobody keeps.
One from `init` is used at once, and raises the cluster's version: otherwise the first actors would be plain for as long as any founder was down.
It has a file of its own, as the last release refuses unknown settings in `cluster.yaml`. An encrypted head has the stamp 5, since that release would drop its keys in a swap.

`stet up` issues the bundles anew, so with `cluster.key` lost it would have overwritten the last copies of the key. No bundle is replaced any more by one that lacks its newest key.

An instance that is older than its actor's key goes on in plain text until its next start. Handing it the key would need a write to its directory that is ordered before its next pack, and a move does the same.

**A wrong guess.** The first run started no actor: the leader reads heads through the recovery service, which had kept the store from before the keys were added.

## Cost

The aim was at most 10% more of the worker's processor time. The standard library's AES-256-GCM does 3.0 GB/s on one core here, and sees only compressed bytes. All runs were on 4 cores of a busy machine.

| Load | Encrypting, decrypting and deriving, as a share of the worker processes' samples in `perf` |
|---|---|
| One hot C agent of 1 GiB, 117 MB/s to its follower | 4.9% and 5.4% |
| `stet bench --actors 13 --memory 256MiB --files 20MiB --workloads c --settle 20s` | 2.0% and 2.9% |

On the second load the workers took 1.17, 0.96 and 1.16 processors without a key, and 0.97, 1.16 and 1.16 with one, so the difference is lost in the noise. A run of the reference worker on a quiet machine with 32 cores filled its disk, and gave no figure.

Of the hot agent's share, 0.8 and 1.5 points were derivations: copying frames out of the spool derived a key for each. A ring now keeps its last 64 ciphers. That was not measured again.

## What else was run

On SeaweedFS 4.18 an encrypted actor went through a checkpoint, a fork, an export, an import, a failover and `fsck`. A search of its disk proved nothing, as it did not find the heads' plain fields either.
The control plane's tests run with a key, on a store that is not Stet's.

## Attempt to break it, by a model that had not written it

| What broke | Fix | Test |
|---|---|---|
| **Every copy of the key in use was lost.** After `key new`, the old key was deleted from `cluster.key` too early. `up` then overwrote all bundles, as its check guarded only their newest key | A key that leaves a bundle goes to `retired.key` first. Asking the cluster would not do: it may be down, and a later recovery may need the key | `TestReplacingBundlesDestroysNoKey` |
| `key status` said "for every actor" while one was under an earlier key. The leader forgot such a head when it next read the stored choice, as after any failed pass, and never noticed one that it could not open | It keeps what it has found apart from the choice, until a pass succeeds | `TestAnActorUnderADeletedKeyComesBackWithThatKey` |
| A store that named no key got plain actors while a later key waited for a controller. A new cluster with an earlier one's `cluster.key` begins so | The founding key is used meanwhile, and a new cluster always has one | `TestAStoreThatNamesNoKeyGetsNoPlainActorWhileAControllerIsDown` |
| A move failed, without loss, when an upgraded cluster's first key reached the head after the order had left without one | Such an actor gets its key in the next pass. A start that meets the same race fails once, and is ordered again | `TestAFirstKeyFailsNoMoveThatIsUnderWay` |
| Before the controllers' upgrade, `key new` said only "404 Not Found" | The client says to upgrade them | `TestACallThatTheControllersLackSaysToUpgradeThem` |

These held, in one run each on local clusters:

- Two changes of key beside chains of forks with removed parents, moves, exports and imports, with one controller left behind, the others killed or paused, and a worker's death. Then all controllers were wiped and given only the newest key, and an actor was rolled back to a generation from under the first.
- A tenant's suspended copy of a template resumed and moved after the template's removal.
- A recovery from a store node that had missed a whole change of key.
- Upgrades from the last release with the workers first and last, and `key new` before their end. Instances older than their keys were updated, suspended, restarted, exported and failed over.
- Markers in memory, files, `--copy`, environments, arguments, output and commands were on no store node's disk, and so not in the feed, nor in `warm/`. That covers forks, imports, restarts, an actor that wrote 70 MB/s, and what an upgraded actor wrote under its key. The same search found all six markers that this one had stored before, its environment among them.

**Arguments were in etcd in plain text,** which [is fixed](bugs/commands-in-etcd.md). The name of a program that cannot start is in the nodes' logs. Environments were in neither.
A wrong guess: that the leader would hand out a stale ring after a recovery had lost an actor's first key. `TestAnActorMovesAfterARecoveryHasLostItsFirstKey` passed as it was.
