# Three copies, erasure coding, or an outside service

## The question

At the full byte budget the fleet uploads 200 GB/s, and holds about 300 TB. Three copies triple both. Would erasure coding, or Amazon's S3 for old data, be much cheaper at no less durability?

## What coding costs

`BenchmarkCoding` of commit ae10760 takes a pack from a node's memory to synced pieces, one local and the others over TLS, with klauspost/reedsolomon 1.15. It then rebuilds one piece.
4+2 outlives two lost disks, as three copies do, and 6+3 three. Figures are MB for each second of processor time, as the range of three runs on a busy shared machine. They leave out the client's connection and the metadata.

| | Three copies | 4+2 | 6+3 |
|---|---|---|---|
| Write 8 MiB | 165 to 197 | 235 to 273 | 217 to 243 |
| Write 1 MiB | 89 to 104 | 84 to 113 | 73 to 85 |
| Repair, packs of 8 MiB | 444 to 460 | 113 to 147 | 79 to 96 |
| Bytes on disk for each byte | 3 | 1.5 | 1.5 |
| Bytes into nodes for each byte | 3 | 2.25 | 2.33 |

The coding itself is cheap. But a typical actor's pack is about 1 MiB, and there six small files and connections eat all that the halved bytes save.

## What a year costs

[Operating a fleet](../docs/operate.md#cost) has the table and its assumptions. Two things decide it.

- At the full budget the store is sized by its processors and its network, and nearly all of that traffic is dead within two minutes. Coding or moving old data then saves nothing, and coding young data saves at most a quarter.
- A quiet fleet is sized by its disks. Coding old data then halves the bill, but moving it to an outside service divides it by three.

## The choice

We kept three copies and deleted the benchmark. Coding is second best in both cases, and it needs groups of six nodes where a store may have three, a repair that reads four times what it writes,
and a decode in any restore that follows a node's death.

Keeping only young data here is the next step for a large, quiet fleet. It was priced, not built: compaction's packs could simply be written elsewhere, but a first checkpoint's packs, which are most of
what an actor holds, would need a mover, and every restore would then wait for the outside service's first byte.

## Wrong guesses

We expected the price of machines to matter most. Where traffic between zones is charged, that of two copies at the full budget is sixty times the machines'.
