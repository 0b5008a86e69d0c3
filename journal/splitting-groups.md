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
- **An old disk from before the split** would found the child anew, and vote in it with no bar. A disk in doubt now first claims, empty, each seat that its fellows say it has. No test puts such a disk back.

A client that has not heard of the split sends commits whose keys lie in two groups. The node then does them in turn, and gives each deletion its own group's guard.
A child's guard does not exist until the next recovery. A deletion that was decided before an earlier recovery, and arrives only after a split as well, has only its deadline against it.
16,384 names for guards would have left some group of 1,536 without one in 4% of stores, so there are 131,072.

## What ran

- `TestAStoreGrowsFromThreeNodesToThirtyAndShrinksUnderLoad`: 24 groups become 96, with coded objects, a reader of keys and listings, and about 5,000 calls checked for linearizability. Each doubling took 4 s.
- `TestGroupsSplitThroughFaults`: 2 groups become 32 through a crash, a power cut of all, a node that is away, and an empty disk.
  It first failed in four runs of seven, with one blob too many at the end. Orphans were kept for an hour, and nothing else fences the last upload of a node that is then wiped. They now go after 5 s.
- 200 processes grew from 3, and from 24 groups to 768, in 52 s.
- Twelve released processes with 500 objects were upgraded one at a time, with one step back and two wiped nodes, one of each release. After the last they split to 48, and every object read back right. That passed six times. A first run printed nothing in 250 s, kept no logs, and did not recur.

Not measured: how long a group of 200,000 objects stands still while it applies `Split`, which scans them in one batch.
