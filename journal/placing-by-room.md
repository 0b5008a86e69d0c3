# Placing groups by room, with arbiters

## The problem

Placement gave each of three zones one copy of everything for as long as it had one live node, and the fullest node decided for the store.
On 12 nodes, the first node to return to a lost zone filled up, and `run` was refused. So it was when two nodes of a zone died.

## What was built

`roster.place` first places each group's blobs, and the votes follow from that.

- A node's load is its groups over its size. A replica moves if that leaves the taker under 96% of the giver's load.
- A node is crowded if groups take over half of it and over 1.1 times their share. Only then may blobs go to a zone that has them already. They return below 45%.
- In such a group a node of the third zone is the *arbiter*: it votes and keeps the catalog. One of the two holders in the doubled zone has a Raft learner.
  So the repair, the audit and the check of a commit's holders needed no new mechanism. `Steer` gained one step, `Demote`, and a zone's first node to return moves no blob but its own share.
- An arbiter takes uploads while a holder is silent or stuck. It deletes a blob only once all three holders, asked just then, have had every blob as of the index at which it read its catalog.
- If the first two copies lie in one zone, the answer waits for the other zone's holder while that is sound and has room, for 10 s at most. `TestAPutToAnOverflowingGroupWaitsForASecondZone` fails without that.
- A group goes by its second emptiest node, and the store by its fullest group.

`roster.Choose` serves shards: a draw weighted by free room, from the zones that have fewest.

## Options

Only the chosen one was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Move the whole replica, vote included, to another zone | That zone's loss then stops the group. |
| Overflow whenever zones are unequal | A store of four nodes that is 1% full would give up "a zone and one more disk" for nothing, and warn for ever. So below half full, nodes of a small zone do hold more than 1.15 of the mean. |
| Balance the measured share in use | Where shards are most of the bytes, a node that is 2% fuller would lose all its groups. Shards even themselves out. |
| Weigh each group by its bytes | The sizes change by the minute, and each change would be a new roster. Not done: a few huge objects in one group still skew its nodes. |

## Figures

`TestPlacementOf384Nodes`, 60% full, with disks that differ by a hundredth. The released figures are from an earlier study of its placement, as groups on the fullest node over the mean.

| Event | Released | Now | Groups that overflow, of 1,536 |
|---|---|---|---|
| One node dies | 1.33 | 1.08 | 0 |
| Half of a zone dies | 1.67 | 1.05 | 576 |
| A zone is down | | 1.00 | 0 |
| Its first node returns | 85 | 1.01 | 1,518 |
| All of it returns | | 1.01 | 0 |
| Grown to 480 | 1.25 | 1.04 | 0 |
| Grown from 3 to about 400 | 5.3 | 1.04 | 0 |
| A quarter of the disks are twice as large | | 1.04 | 0 |

That first node votes in all 1,536 groups, and so gets every group's log until others return. Nobody waits for it. That was run at 12 nodes only.

With 12 real processes, the first node to return to a lost zone held 147 MiB after 45 s, beside 151 to 173, where it had filled to 300. After two nodes of a zone were removed, the rest held 202 to 222. `run` was refused in neither.

## Wrong turns

- The margin of 4% broke the old tests of evenness, at 26 groups against 24. It is now used only where sizes are measured, and so can waver.
- With even placement, two dead nodes still closed a store of real processes on disks of 640 MiB. The tests in memory had passed. Pebble sets aside 70 MB for each
  log, and the first snapshot to arrive begins a second: `meta/` took 141 MB for 230 KB of records. The room is now reserved 4 MiB at a time. What that costs a sync was not measured.
- Every node checked, four times a second, whether each leaving member was free, and that asks all groups. With 27 leaving it took a tenth of the test's processor time. Now only the leader of the roster's group does.
