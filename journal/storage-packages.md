# Splitting `snapshot` and `store`, and format 5

## What was wrong

`snapshot.Repo` had 117 methods, and a store's `node` had 110, each on one set of fields. So any method could reach anything:
an opened `Generation` carried the writer's margins, one checker read packs, pins and host files, and the store linked the writer
and the collector only to learn who owns a head. Encryption and coding would each have had to touch most of those files.

## The layout

Lines exclude tests. Before, `snapshot` had 5,909 and `store` 3,519 in their top folders.

| Package | Lines | Largest type's methods | Job |
|---|---|---|---|
| `snapshot` | 2,089 | `Writer`, 37 (`Repo`, 11) | Uploading and committing one instance's generations |
| `snapshot/format` | 740 | `Extents`, 7 | Bytes, with no I/O |
| `snapshot/packstore` | 1,032 | `Store`, 33 | What is written once |
| `snapshot/heads` | 1,375 | `Table`, 33 | Swaps: takeovers, forks, rollbacks |
| `snapshot/images` | 299 | `Catalog`, 16 | Tenants' images |
| `snapshot/recovery` | 234 | `Service`, 12 | Guards, skips, new pins |
| `snapshot/gc` | 529 | `Collector`, 22 | Sweeps, warrants, the end of pins |
| `snapshot/fsck` | 197 | `Checker`, 4 | Checks |
| `store` | 999 | `node`, 15 | Starting, connecting and stopping the parts |
| `store/member` | 1,045 | `View`, 44 | Founding, gossip, changes of the roster |
| `store/trust` | 812 | `Disk`, 23 | Marks, anchors, witnesses |
| `store/data` | 722 | `Service`, 27 | Objects, routing, room |
| `store/rebuild` | 285 | `Service`, 8 | Groups that have lost most disks |

The totals rose by 586 and 344 lines: import blocks, constructors, comments on what is now exported, format 5, and the rights of a worker's key, which landed in between.

| Option | Why not, or why |
|---|---|
| Four packages for `snapshot`: format, heads, collection, recovery | Forks and rollbacks read manifests, and `format` should do no I/O. So reading needs a package between the two |
| Keep `Repo`'s methods as forwarders, and aliases for the types | No caller would change, but `Repo` would keep its 117 methods and everything would have two names |
| Recovery above collection, as its steps run last | Each deletion carries a recovery's guard, and `Repin` needs the test for loose pins. With that test in `heads`, recovery lies below `gc` and there is no cycle |
| Move the writer's own collection into `gc` | Its ledger changes under the writer's lock, in the commit. It would need an interface as wide as the writer |
| Two packages for `store`: membership and data | The roster is an object, and routing needs the gossip. `View` lies below `data`, and `Registrar` reaches it through three methods. Trust in a disk is a third of membership and shares no state with it |
| Call the reading package `archive` | Tried: `base/archive` is the tar code, and the controller has a type of that name |

The tests that drive a model of an actor, or a whole cluster, stay in the top packages, since they cross every seam.
Those of one function moved with it. A throwaway tool on `go/packages` made the moves, and listed each name that had to be exported.
Commit c0efc96e does not build: it was made before its imports were tidied, which the next commit did.

## Format 5

**A frame's codec and key lie in the index,** as two more columns. A header in each frame was the other choice. But a reader would then learn of an unknown
codec only at a page fault, after the actor has been restored, and could not fetch keys before the pages. With columns, `Open` refuses.
The refusal is not `ErrCorrupt`: a worker that finds damage gives the generation up, and a newer build could have read this one.
Frames of older layers keep codec 0 when layers merge, as only their first byte tells, and merging reads no frame.

A worker that has just started has heard no version. Its writer takes the higher of the cluster's and its base's stamp, or it would put a stamp of 3 over layers of 5.
Heads keep stamp 3, as nothing in them changed.

**An extent's layout is a third element of its array.** An optional field of the object would have needed no gate, but a node that overlooks it
would repair and collect a coded extent as copies. The decoder refuses an unknown layout, so no code can meet one.
The roster's `Level` now holds the version; the last release reports 1, which counts as 4. A disk gets stamp 5 in the batch that saves such a roster.

| Cost, in memory, on a loaded machine | Version 4 | Version 5 |
|---|---|---|
| Bytes stored by a commit of 16 pages, mean of 150 | 35,502 | 35,529 |
| Of 1,280 pages | 2,652,358 | 2,652,381 |
| Median time of a commit of 16 pages | 0.860 ms | 0.872 ms |
| Encoding and decoding one extent | 2.8 µs, as an array of two | 4.3 µs |

For 1,280 pages the median times were first 33.7 and 37.6 ms, at a load average of 160. By processor time on one thread, alternating, they were 15.4 and 14.8 ms, with quartiles 13 and 18: no difference shows.

## What served only older nodes

Whole Raft snapshots, `TakesPieces`, `Upgraded`, two checks in a recovery and the founders' dropping of zones are gone.
`Damage.Guarded` and the header `Stet-Pieces` looked dead too. Reading 235eed42 showed that its `stet node recover` refuses an answer without the first,
and that its nodes send whole snapshots until they see the second. So both are still sent, and nothing here reads them.
A whole snapshot that such a node sends before its first answer is dropped, and Raft asks again; that was read, not run.

## What was run

- `test/check/earlier.sh` from ddd961b, 5cecbc3, 3e6ac60 and 235eed42: all opened whole, after `down` and after a kill. The upgrade and mixed-release tests pass against 235eed42.
- By hand, in a mixed store: a wiped new node was rebuilt from old leaders, and a wiped old one from new leaders. After the last upgrade 235eed42 refused a disk
  (`it has format 5, and this version reads 2`), and the new build started on it again.
- 235eed42's `stet node recover --accept-loss` on a cluster at version 5 stopped at a fork's manifest with `upgrade stet`, and left the groups closed. The new one finished it, and `fsck` found all whole.
  Stamping a manifest 5 only once it holds a key would spare that, but the stamp would then no longer follow the cluster's version alone.
