# Splitting groups as the store grows

A store that began with three nodes had 24 groups for good, and so used 72 nodes at most. To keep the fullest node within 1.15 of the mean, each needs about seven replicas.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| Found every store with 1,536 groups, and let idle ones sleep | No split | Helps no existing store. A listing on three nodes would cost 1,536 reads. |
| Split ranges of keys | Listings of one actor get cheap | Released clients work out `hash % groups` from a header's length. |
| Split one group at a time, as in linear hashing | Smooth | Groups of two sizes, and the same clients. |
| Double all groups | `g` becomes `g` and `g+N` under the same formula | Between 7 and 14 replicas a node. |

## The protocol

1. The leader of the roster's group doubles the roster, with each child on its parent's nodes.
2. Each parent commits `Split`. That moves the child's records to a frozen part of the parent's space, with a copy of the sessions and so of the fences. From then on their keys get `ErrMoved`.
   The check comes after the one for a repeated ticket, so a command that landed before the split is never made again in the child.
3. Each node founds its replica of the child from that frozen part, with the parent's seats. The parent's leader stands at once.
4. The child repairs its blobs, for which its parent is one more source, the local one first. Reads fall back in the same way.
5. Once all the child's holders are whole, the parent commits `Release`, which drops the frozen part and those blobs.
6. When all have, the roster says so.

A listing asks parents first. Each answer says how far that group had split in the same snapshot, and so which children to ask. Shards do not move: their holders file them by the last group that they could end up in.

## Designs that would have lost data

These were found by reading, before any ran.

- **Move the records straight to the child when `Split` is applied.** A replica that gets a snapshot past that entry never founds the child. If two do, the child's only copy is on one disk, and has no quorum. Hence the frozen part, which travels in snapshots.
- **Let a request for a vote create an empty replica,** to mend that. The leader's child asks within milliseconds, so usually both followers would be created empty, and then skip founding.
- **Share a directory of blobs among a family of groups.** A blob could then be deleted only when all of up to 64 groups had disowned it. Hard links would spare large files the copy, but most blobs lie in segments.
  The price is that half of the groups' blobs are copied once for each doubling, and take twice their room meanwhile. So fuller nodes split one group at a time.
- **An old disk from before the split** would found the child anew, and vote in it with no bar. A disk in doubt now first claims, empty, each seat that its fellows say it has. `TestADiskFromBeforeASplitElectsNobodyWhoIsBehind` gets two histories without that.

A client that has not heard of the split sends commits whose keys lie in two groups. The node then does them in turn, and gives each deletion its own group's guard.
A child [inherits its guard](bugs/deletions-without-a-guard.md) before its first deletion.
16,384 names for guards would have left some group of 1,536 without one in 4% of stores, so there are 131,072.

## What ran

- `TestAStoreGrowsFromThreeNodesToThirtyAndShrinksUnderLoad`: 24 groups become 96, with coded objects, a reader of keys and listings, and about 5,000 calls checked for linearizability. Each doubling took 4 s.
- `TestGroupsSplitThroughFaults`: 2 groups become 32 through a crash, a power cut of all, a node that is away, and an empty disk.
  It first failed in four runs of seven, with one blob too many at the end. Orphans were kept for an hour, and nothing else fences the last upload of a node that is then wiped. See below.
- 200 processes grew from 3, and from 24 groups to 768, in 52 s.
- Twelve released processes with 500 objects were upgraded one at a time, with one step back and two wiped nodes, one of each release. After the last they split to 48, and every object read back right. That passed six times. A first run printed nothing in 250 s, kept no logs, and did not recur.

Not measured: how long a group of 200,000 objects stands still while it applies `Split`, which scans them in one batch.

## Attempt to break it, by a model that had not written it

Three things broke. Each has a test in `split_test.go`, whose first form failed before the fix.

- **A recovery deleted objects whose bytes the survivor had:** 10 of 16. It looked for a child's blobs only under the child. The first test passed, because the empty nodes fetched them from the parent before the recovery looked, which no store of real size would.
  Looking under the parent on the child's nodes is not enough, as the two are placed apart as soon as a node joins. The parent's nodes are now asked, and first.
- **A recovery refused the whole store,** with "no node has a copy of group 8". A survivor that is slow or rebooted takes its seat in the child empty, and waits for a snapshot. If the two others are lost then, only the parent's frozen part is left.
  The recovery now founds the child from that, under a new ID, once the first seats can form no quorum. It also looks again after it has forced the parents, whose logs may have held a `Split`, so it need not be run twice.
  `TestRebuildFromASurvivorWhoseLogsEndWithSplits` fails without that second part.
- **Full nodes did not take turns.** Twelve nodes at 65% went to 98%, and the store refused new actors. Leaders on different nodes all saw a free turn at once, and the next turn began while the released blobs still lingered.
  Now the lowest group goes first, and a turn lasts until its blobs are deleted: 70% at most, for a split of 25 s in place of 3. A pause between turns would have been simpler, but holds on no slow disk. Small blobs give their room back only at a compaction.

Blobs too many came in 3 runs of 15. All four were 17 KB values of the workload, with tickets of runs that a fault had ended: two of the node that was wiped, and two of one that only lost its power. So they are ordinary orphans.
But an age of 5 s would also hide a split that leaks every refused upload. The test has the hour again, allows no blob of a run that is still going, and only then shortens the age.
A restart can also bring back from a segment the last released blob of a run that has ended. That too goes after the hour.

What held:

- 16 recoveries on three nodes, with the survivor's power cut at points around `Split`.
- 36 runs of growth from three nodes to seven, with one of these in mid-split: two lost disks, a power cut of all with one or two empty disks or an old one, or the removal of a dead node. Two ended early by a mistake of the script's, and one on such an orphan.
- Nine nodes with coded objects, split three times through a power cut of all, an empty disk and a crashed zone. Shards were then exactly as many as due, and none once the objects were deleted.
- A machine put back from before a split, with the only witness cut off. That passes without the claiming of seats too, as the parents' bars keep it from applying `Split`.
- Eight rolling upgrades of twelve processes from 235eed42, in random orders under writes and reads, each with a step back and two wiped nodes. No read was wrong, and none hung. The earlier silent run stays unexplained.

## A node without room

A child's blobs are copied before its parent releases them. A full node could never finish, and while a split lasts no node leaves and no orphaned shard is deleted.

| Option | Outcome |
|---|---|
| Release once two holders are whole | On paper: a group's three nodes tend to fill together |
| File the blob under the child in the index alone | On paper: no copy at all, but a restart files it under the parent again, whose audit may delete it while the child has no state |
| **Hand over one blob at a time** | Built. When a repair finds no room, it takes a further eighth of the reserve for that blob, and deletes the parent's copy. The parent then reads it from the child. |

Two more things were needed. A full node also lacks blobs that it never had, and so is never whole: a parent now also releases once each of its nodes says that the child has all that the parent has there.
And small blobs give their room back only at a compaction, so a full node compacts every segment with a dead byte while the groups split. That can rewrite a segment for each blob; it was not measured.
`TestGroupsSplitOnNodesThatHaveNoRoom` doubles twice on three such nodes.

## A survivor from before a finished split

A recovery refused with "no node has a copy of group 1", although the survivor's group 0 had all its keys. The roster knew a group's parent only while the last doubling lasted.
A recovery now marks as many doublings as unfinished as it needs (`Repeats`), and keys, listings and blobs go up through the ancestors until the groups have split again.
Each node also forgets what the lost disks had told of those groups, or it would go on asking them. If the roster's own group is among them, the new roster spreads by gossip before it can be committed.
`TestRebuildFromASurvivorThatHasMissedWholeSplits` misses two. It first hung in 3 runs of 10: an empty replica that was left of the lost child kept its node from founding the new one, which had only two voters. Such a replica now gives way, and a group splits only with three.
Old copies of disks that a peer has seen further on are still set aside, as with no split.

## An orphan that a child inherited

`TestGroupsSplitThroughFaults` once kept a blob of a run that was still going, in a new group. By reading: a child inherits its parent's fences as they were at the split, but a node told only the parent that its blobs had settled.
So a copy that came back in the child after its deletion waited the hour. Each node now tells every new group once.

That was not all: it failed so again, about once in 100 runs, now in a parent. A trace showed that no command had told that group of the blob. The news goes with the node's next command, and when that was the split itself, the catalog never saw it.
Splits, releases and closings now leave it for the next. We had suspected a plan's minute, a stuck audit and replicas that differed.
