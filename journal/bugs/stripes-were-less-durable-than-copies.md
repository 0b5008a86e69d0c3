# Stripes were less durable than the copies that they replaced

Found by a model that read [the journal](../copysets.md).

**How it showed.** By computation: with a zone and two more disks gone, some pack was lost in 24% of cases among 400 nodes, and always among 30. With copies it had been 0.4%.

**Cause.** 7+5 and 5+4 have one shard to spare after a zone. Any two disks of a copyset then lose something.

**Fix.** The codes are 6+6 and 4+5, on the same nodes, with two to spare. What remains is the chance that the two disks hold one group, which is the 0.4%.
Placement alone cannot do it: a node would share stripes with about one node of each other zone, and a repair needs many.
A node of version 5 reads any code, but derives a zone's share from the parity, so the new ones begin with the store's version 6.

**Cost.** Large packs take 2.0 times their size on disks and links where they took 1.72, and those under 2 MiB or in small stores 2.25 where they took 1.8. Older stripes are not coded again.

**Tests.** `TestEveryStripeOutlivesAZoneAndTwoMoreDisks`, `TestStripesOutliveAZoneAndTwoMoreDisks` and `TestAStoreOfVersion5KeepsToItsCodes`. Tests that lose a stripe on purpose now take one more shard.
