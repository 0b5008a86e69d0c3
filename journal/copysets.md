# Copysets for stripes

[Coded packs](coded-packs.md) first drew each stripe's holders freely. With enough stripes, nearly any handful of disks then has one in common.

## How much that cost

The chance that something is lost when so many of 400 disks die together, in percent. Zones are left out of the first four rows, which are hypergeometric.
The others draw a million sets of disks against the real lists, and count a loss whenever five fall in one set, which is an upper bound.

| Dead disks | 3 | 5 | 6 | 8 | 10 | 20 |
|---|---|---|---|---|---|---|
| Copies in 133 fixed triples (235eed42) | 0.001 | 0.013 | 0.025 | 0.07 | 0.15 | 1.4 |
| Copies in 1,536 groups, if no two have the same triple | 0.015 | 0.15 | 0.29 | 0.8 | 1.7 | 15 |
| 72 million stripes of 7+5, drawn freely | 0 | 0 | 1.2 | 28 | 91 | 100 |
| With 20 million of 5+4 beside them (a guess) | 0 | 3 | 17 | 86 | 100 | 100 |
| **213 copysets** | 0 | 0.001 | 0.004 | 0.04 | 0.17 | 8 |
| The same, for 7+5 alone | 0 | 0 | 0.0000 | 0.0005 | 0.003 | 0.6 |
| All 1,673 sets of a growth from 25 nodes, by 25 at a time | 0 | 0.003 | 0.02 | 0.2 | 0.8 | 30 |
| All 5,697 of a growth from 16, by three at a time | 0 | 0.008 | 0.04 | 0.4 | 1.5 | 44 |

The suspicion had been that any three disks would lose a pack of three copies. That was wrong: copies stay on their group's nodes, however they are sent.
But from five disks on, free stripes were hundreds of times worse than the release. Copysets are level with it or better up to ten disks, and six times worse at twenty.

A lost zone and two more disks lost some free stripe for certain. Now the two must share a set, which a first estimate put at 20%; with fixed triples it was 0.4%.
Counting all pairs of the other two zones against the real lists gives 24% among 400 nodes, 70% among 99, 95% among 48 and all among 30. That assumes that any two nodes of a set have a stripe in common.
The pairs that share a group, as placed at the founding, are 0.4, 1.5, 3.2 and 5.3%.
No placement can do much better if a repair is to have 100 sources, since those are the nodes that share stripes with the dead one.

## Options

All but the last were only computed.

| Option | Sets of five that can lose a stripe | Sources and targets of a repair | Against |
|---|---|---|---|
| Free | 2.5 billion | 399 and 132 | The above |
| 16 disjoint pools of 25 | 850,000 | 24 and 7 | A repair of 4.9 TB takes 26 minutes with whole links |
| Eight shuffles of each zone, cut into fives | 640,000 | 100 and 30 | One more node shifts every cut, so all sets change, and old stripes keep the old ones |
| For each set, each zone's first five by a hash | 640,000 | 100 and 30 | A node's number of sets is Poisson with a mean of 8, so some get a quarter of their share |
| **The same, with a quota for each node by its size** | 640,000 | 100 and 30 | Sorts 85,000 pairs when the members change: 38 ms |

With the quota, the 400th node changed 37 of 213 sets, and the chances above by under a twentieth. Nothing is stored or agreed, as each stripe's holders are recorded anyway.
A move looks for the set that has most of the stripe's holders. Where a set has no node to give, the next by the same hash stands in, so dead and full nodes widen it only a little.
Balancing uses stand-ins too, and its choice of nodes varies over time. That is not in the figures.

## What it costs

- **Repair.** 34 TB of reads now arrive at about 30 nodes, not 130: 6 minutes with whole links of 25 Gbit/s, and 13 with the rests, where the target is 2. It was 3 to 6, after a wait of 10 in either case,
  and the stripes can lose four more disks meanwhile. `setsPerNode` trades the one for the other.
- **Balance.** Of 50,000 plans on equally full nodes, the busiest got 1.07 of the mean among 16 to 24 nodes, and 1.16 among 48 and 400. Free room and balancing then pull it back; that was not measured at those sizes.
- A plan among 400 nodes takes 0.7 ms on a busy machine. It makes two draws over all nodes, where it made three.
