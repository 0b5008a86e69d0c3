# Export and import

**Problem.** The only backup was a copy of all store nodes, stopped, and nothing took an actor to another cluster. The options below were weighed on paper.

## What the file holds

| Option | Verdict |
|---|---|
| The packs as they are, and their keys | It has dead pages, and with them what the actor has deleted. Its records name objects of the store, which an import would have to distrust one by one |
| Each space's pages | Pages that forked processes share would be stored once for each, so no limit of the actor's would bound the file. Everything is compressed twice |
| **The live frames, and one index that names them by position** | Chosen. Only a frame with dead pages is compressed again, and a file cannot name anything in the store |

An export pins its generation as a fork does, so it outlasts retention and even the actor's removal. A pin that a dead leader leaves is collected as that of an abandoned fork, after an hour.

## Whom to trust

The volume is mounted by the worker's kernel, which does not claim to withstand a forged ext4, and the engine restores a state as root. A checksum stops neither, and an audit of every field of the state would be out of date at the next change.

| Option | Verdict |
|---|---|
| Only admins import | Tenants could not restore their own backups |
| A MAC under the cluster's key | A second cluster would need that key, and with it every snapshot |
| **A signature, and a list of trusted signers** | Chosen. An admin's import needs no entry, as the first cluster may be gone |

Each MiB is signed, and not only the end. So a tenant's forged bytes reach no decoder, and take no room on the controller's disk.

## Leaving nothing

The actor's packs go with the removal that follows any failed creation. An image's build is deleted. Host files are never collected, so they wait in an unlinked file on the leader until the end has been verified.

An actor's blocks fit only the build of the image that it ran on, and a tenant may have another build of the same image. So a copy gets an id of its own, made of the signer and the first build. Later imports share it.

A tenant cannot export its copy of a shared template: raw blocks and the bases of patches can hold what the admin had deleted. That was read, not shown.

Both verbs pass through the leader, as `--copy` does. A worker could not store the packs of an actor that has no head yet.

## Figures

One run on 4 cores of a busy machine, with the whole cluster on them. Four processes that share 100 MiB, and a file of 200 MB, all random, gave 314 MB. The export took 1.3 s, and the import 3.6 s until the actor ran.
With the leader killed half a second into each, both ended well. A client that was killed in its import left no actor.

## Attempt to break it, by a model that had not written it

Nothing broke. A tenant's file was cut at seven places, altered at five, and followed by endless zeros. Each was refused and left no actor. One that fails after its header leaves a `create` and a `removed` in the feed.
Another tenant's token, also one of `default`, could export no actor under any spelling of its name, nor a restarted fork of its copy of a template.
Exports and imports went on through two changes of key with killed controllers. They also worked for an upgraded actor, a fork with removed ancestors, an old named generation and an actor that wrote 70 MB/s.
Of 12 imports at once under a quota with room for 3, exactly 3 ran. Not tried: an import into a full store, and actors with sandboxes.
