// Package format is the bytes of a stored generation: keys, records, frames, the index and patches.
// It does no I/O and takes no locks. docs/format.md describes it, and package version says what may be written when.
package format

// These notes list the keys and fields that docs/format.md leaves out, since a reader of actors does not need them.
//
// # Keys in the bucket, with their content and how they change
//
//   - hostfiles/paths: A hint: the paths of up to 256 large host files that actors use, each ended by a zero byte.
//     Compare-and-swap.
//   - imagedata/BUILD/N, .../image: The packs of an image's file system, as one generation, and its description. Written once,
//     by the worker whose name follows the @ in BUILD.
//   - templates/KIND/@TENANT/NAME: A template's tags, a build, or the name of a cached file. Each has keys of its own, wrapped.
//     Only by a controller's compare-and-swap; tags are never deleted.
//   - templatedata/@TENANT/ID/...: An uploaded archive or a step's changes, in parts. Written once, by a controller.
//   - images/@TENANT/ID: Which BUILD a tenant has of an image, its last use, and for a template its wrapped keys. Only by a
//     controller's compare-and-swap; never deleted.
//   - recovery-dropped/BUCKET/KEY: Nothing. The recovery under way has deleted that object. Deleted at its end.
//   - recovery-guards/N: The same name as recovery, in each group of Stet's store. Replaced by the next.
//   - recovery: The name of the store's last recovery, which workers read every 3 s. Replaced by the next.
//   - lost/KEY: A note that Stet's store lists KEY and cannot supply it. Written and deleted by the store.
//   - losses: A name that changes with those notes, which workers read every 3 s. Absent if there are none. The same.
//   - charges: What each actor answers for in a nearly full store, as a record. Replaced by the leader.
//   - usage: The size of another maker's bucket, and how much of it is in use. Replaced by the leader.
//   - meters/NODE: What each of its instances has used, also those that it has lost within the hour, as a record. Replaced by
//     that worker every 10 s.
//   - receipts/NODE/ID-EPOCH: From version 6: whether the last bytes that an instance has left on that worker have been sent,
//     as JSON. Compare-and-swap by that worker; never deleted.
//   - control/holds: From version 6: the cordons and whether the cluster is halted, for a leader that has lost its index.
//     Compare-and-swap.
//   - control/pulse: A number that the leading controller keeps raising, went back or recovered. Only in Stet's own store.
//     Compare-and-swap.
//   - control/version: The cluster's version, in decimal. Only in Stet's own store. Replaced by the leader.
//   - control/serial: How many writes the controllers' index has had. A new actor's head waits for it. Compare-and-swap.
//   - control/feeds/tips/TENANT: The newest records of a tenant's feed, and which are kept, as JSON under gzip.
//     Compare-and-swap.
//   - control/feeds/segments/TENANT/N: The 256 records after the first 256 × N, likewise. Copied from the tip, and deleted when
//     old.
//   - control/feeds/copies/...: From version 6: a copy of each tip and segment. Readers go by the tip's. Likewise, after the
//     original.
//   - access/revoked-workers, access/revoked: By ROLE/NAME, the Unix time until which credentials are revoked. By
//     own-signer/HEX, a leader's own signer in a cluster without a key. Compare-and-swap.
//   - access/removals: What is to be revoked once a store node has left. Compare-and-swap.
//   - access/confined: Its presence has the store hold workers to their own actors. Written by each leader.
//   - access/cluster-key: The id and serial of the cluster's key in use, and whether it was complete for all heads after a
//     recovery. Compare-and-swap.
//   - access/signers/HEX: The Unix time since which tenants may import the exports of that signer, or before version 6 true. It
//     counts only if it is later than signer/HEX in access/revoked. Written and deleted by the leader.
//   - access/secrets/@TENANT/vault: Its secrets and authority, encrypted as a template's record is. Compare-and-swap.
//   - access/gateway: Where actors' URLs begin, for a leader that has lost its index. Replaced by the leader.
//   - access/tokens, access/quotas: The hashes of tenants' tokens; their limits. Compare-and-swap.
//   - probe/...: Checks of the store at start. Deleted at once. probe/reachable-... is only ever read.
//
// # Fields of a head
//
//   - token: Unique to this write, so that entity tags never repeat. A write of only spec, pins, undo or unrun keeps the part
//     before a dot, which is all that a takeover compares.
//   - grant: Only in a worker's takeover: the leader's signature of the ID, the last token up to its dot, and that worker. The
//     store reads it, token and owner from a head's first KiB.
//   - due: Present if a suspended actor only waits for a worker: after a shutdown, a down, a forced drain, a rollback or a
//     fork.
//   - slept_until: When a suspension took wake_at from a sleeper. Its timers keep the time until then.
//   - rest: Why it is suspended: 1 by a user or its expiry, 2 by a pause, and absent for sleep. The same swap takes wake_at out
//     of spec, and for 2 expires. A lifetime without expires starts when the actor next runs.
//   - recall: Asks the owner to stop that epoch when it next changes its lease, until some time; with force, even unsaved. The
//     leader removes it once that is no longer wished.
//   - last_owner: In a tombstone: the lease that may still run the actor.
//   - rollback_id: Present if a rollback made the newest generation, so that it is made once.
//   - left: From version 6: the generation that each of the last four rollbacks or forced stops has left. It stays for a day
//     from at.
//   - wishes: From version 6: the last 16 rollbacks and restarts. Each has an id that comes from its call's request id, the
//     epoch before it, the leader's boot ID and uptime when it was granted, and undone if its program never started.
//   - updates: From version 6: the IDs of the last 16 updates, by which a repetition knows that it has landed.
//   - trial: From version 6: the way back from a restart, until its program has been seen to run or has committed. It has the
//     earlier command (in private if the actor has keys), rest, exit code, losses and time of the cut.
//   - abandoned: Present if an owner has left without a last commit since the newest generation.
//   - unrun: Present from a move's last commit, from a takeover of a saved actor that loses nothing, as in a resume, or from a
//     follower's claim for its cut, until just before the actor can be heard. A takeover then records no loss.
//   - losses: Five of the last times that it went back, always with the last rollback and the last that nobody asked for: the
//     epoch that ended, its node (none for a rollback), the generation and cut_at gone back to, at, what ran was then, and the
//     generation with the files that a forced stop has kept.
//   - recovery: The name of the last recovery that has marked it or its parent.
//   - used: A number beyond generation that a lost commit may have had, or that a follower has given up. The next generation
//     comes after it.
//   - ran: Nanoseconds that its instances had run at their last commits, added up. It tells how old a loss is at least.
//   - undo: Around a rollback: its target, and the generation through which history stays for a minute from at. earlier has the
//     same for the rollbacks before it, and none keeps a generation up to over.
//   - churn: A moving average of the bytes that its generations have changed, if that was recorded.
//   - kept: The generations that can be restored, oldest first: generation, name (its label), cut_at, lag (by how much its
//     clock was behind most others), age (how old it was when an undone restart committed it again) and manifest. The newest
//     also has cut, with its epoch and sequence; version 6 drops that. One marked final holds only the output and, from format
//     3, the files of an actor that has exited, and cannot run. From version 6, one marked template is a shared actor's, whose
//     logs, events and ended commands the copy leaves out.
//   - parent: The actor whose packs this fork still shares, or its relay: a tombstone ID-relay that holds up to 1,000 pins of
//     one generation for a head that has 64 already, and is pinned there as one fork.
//   - first_name: The name of a fork's oldest known ancestor, which its /etc/hosts lists.
//
// # Encryption
//
//   - That of commands and answers in etcd: That of the object index of an actor with that ID, whose wrapped secret lies in
//     etcd too.
//
// A fork's secrets also have those of its ancestors, with the range of each series that its first generation reads. A worker
// gets only the nodes of the trees that cover those ranges.
//
// # Choices of the writer
//
// The index is a stack of layers, bottom first; a higher layer wins. A commit adds a layer with its changes, and merges it into
// those below until each has at least four times the extents of the next. A layer has these fields:
//
// A page that differs in more than 8 parts is stored whole. The writer finds the parts by their hashes, which it keeps for
// pages that it has stored over an older version. So patches begin with a page's second change after a start, move or restore.
// The hashes take 3.3% of those pages' size, at most 34 MiB for an address space and 2 MiB for the volume, and a sixteenth of
// that where patches do not pay.
//
// On Stet's own store, a generation of one pack under 1 MiB makes steps 1 and 2 one call, which also deletes the packs that
// have been retired. For that the writer skips values of N until the pack's key hashes to its head's group.
//
// # Nodes from before version 6
//
//   - Such a node comes to a cluster of version 6 or 7: The leader refuses a worker's lease, or lists no gateway, and logs the
//     name. A controller cannot lead. The store's other nodes refuse a store node's calls.
//   - This build is started in a running cluster whose version is below 6: The node exits with upgrade every node to version 6
//     first, and version 6 can take its place. A worker does so at the first answer of the leader, and a store node before it
//     joins. A controller or gateway does so under a leader from before version 6, and a controller also rather than lead such
//     nodes.
//   - This build starts all nodes of a stopped cluster of any version: The cluster goes on at version 6, and then rises. Its
//     first leader waits 3 s, in which no older node may call.
//
// Data from before version 6 may have a copy of a deleted file that a sandbox has mounted, stripes of weaker codes, feeds
// without copies, and an index without a version, which is not encrypted and has a key for each note.
//
// Versions 5 and 6 stamp a head with 3, and the engine's state with 1, where that suffices. Packs of earlier formats have up to
// 8 MiB.
