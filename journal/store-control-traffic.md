# Pings and listings that do not grow with the store

Each node pinged every other five times a second, and each answer had a place for every group. An earlier study found 48 idle nodes taking 7.4 cores, and 72 all of eight.

## Pings

| Option | Outcome |
|---|---|
| Ping everyone less often | Rejected on paper: 0.6 s of silence is what makes a writer give up a third copy. |
| Spread every node's record by epidemic | Rejected on paper: fills change all the time, so each node still handles all N records. |
| Near and far nodes | Built. |

A node is *near* if it shares a group, and is pinged as before. Five at least are, as they are the disk's witnesses: only near nodes count as its contacts, since the others see too few of its stamps.
A far node is silent only from the first call that it leaves unanswered. Five are pinged each second in turn, and any at once for a cause: a failed call, a group whose known seats are not its placement, or a peer's news
that it has failed or returned. News is never believed, only checked. An answer names only the node's own replicas, unless a released node asks.

Two decisions had relied on gossip being fresh: to delete the blobs of a group that has moved, and to give up a member. Both now ping first, and go by answers to those pings.
The routine reading of the roster fetches only its tag. Chores walk the node's own groups.

A founded store has 2 fellows for each node, and one grown to 400 has 14 to 18, because a newcomer takes one group from each of many. Placement prefers fellows among equal moves; going further would move more data.

Cores for each idle node, by `test/fleet/idle-store.sh` on a quiet machine with 32 cores. Each is one run of 8 s, begun a few seconds after all were ready. The first three sizes ran side by side.

| Nodes | 3 | 12 | 48 | 96 | 200 | 200, grown from 3 |
|---|---|---|---|---|---|---|
| 235eed42 | 0.061 | 0.083 | 0.214 | 0.315, which is all of the machine | | |
| a2aa1518 | 0.037 | 0.039 | 0.046 | | **0.113** | 0.070 |

The target was under 0.1, and flat. That holds to 48. At 200 one run missed it, and neither is flat. The cause was not found. Those stores had taken 64 and 52 s to get ready, and may not have settled:
a profile of 84 founders on three cores was 62% TLS handshakes, as each greets all others and gives up after 1 s. Also `MeasureRoom` still walks all nodes and groups four times a second.

At three nodes half of the profile is the scheduler, waking and sleeping. Having chores, pings and heartbeats share their wake-ups (`timers.UntilBeat`) took 0.063 to 0.042 by itself, on a busy machine.
The rest is mostly heartbeats every 80 ms, which set the time of an election.

## Listings

A listing asks every group, as an actor's keys are spread over all.

| Who listed | Now |
|---|---|
| A quota of stored bytes: each of the tenant's actors, every 5 s | Only for a tenant of up to 16. Otherwise two reads of a head for each, and its newest, oldest, named and pinned manifests if that has changed. For 10,000 actors and 384 groups that is about 40,000 reads for 3.8 million (arithmetic), kept for 50 s. |
| Charges, from 85% full: all actors | The same, with about 64 listings a round. It still reads every head. |
| Strays: all objects, after any change of a lease | The actors removed in the last two minutes. All objects are listed at one page a second, at the start of a term and then with six hours' rest. |

A total in the head would be cheaper still, but a writer does not know what earlier epochs' labels keep, and released workers would write none.

Left as they are:

- A writer's sweep lists its actor after a restore, and every six hours. For 150,000 actors and 1,536 groups that is about 11,000 reads a second, or 28 for each node.
- Each node reads the two lists of revocations every 2 s, which all falls on two groups.
- Each answer to a client has a byte for each group, and each node's status names all members.

## Attempt to break it, by a model that had not written it

Measuring by heads was compared with a listing, and was wrong in three ways that last (`usage_test.go`).

| Actor | By its head | Stored | Now |
|---|---|---|---|
| Suspended, and so keeping its last minute for good | 3.1 MB | 17.6 MB | All manifests of an actor without an owner are read, once |
| Forked at 200 generations | 165 MB | 259 MB | One with over 128 manifests is listed |
| Removed, with a pin that was narrowed | 3.1 MB | 2.1 MB | Only the keys that the head needs count |

Listing each resting actor once would be exact too, but costs a new leader a read of every group for each. As the first measure now takes longer, one that runs out of time keeps what it has learnt. That has no test.

Read, and not changed: the search of all objects begins again after a failed listing or with a new leader. With 50 million objects it takes 14 hours, so if either happens more often, the last IDs are never searched.
What stays then is only uploads that landed after their actor's removal, from a worker that died, and that the sweep of the lately removed has missed.

## Chores that grew with the store

Among 48 idle nodes, which took 0.039 core each, `MeasureRoom` had 5% of the profile and the look for misplaced shards 1.6%. Nothing else that grows with the store showed.
The first now skips the whole store's part once for each 32 nodes, and the second walks only the groups that the node leads.
200 nodes were not measured again.
