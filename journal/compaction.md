# Which packs to compact

## Problem

After 2,000 generations a hot agent stored 3.1 times its live size, against a bound of 3. Typical agents sent a third more for compaction than for their checkpoints, which a hot neighbour pays for with its age.
No figure had shown that: uploaded bytes left compaction out.

The minute of history is 1.8 times that agent's size and its live pages 0.5. So 0.7 is left for dead bytes and for a minute of compaction's copies, and less of one is more of the other.

## Options

`BenchmarkAgentHistory` over 1,200 to 1,500 generations. It gives the peak, and its pages never make a patch, so it reads about 0.2 above a real agent.

| Hot agent | Sent (MB/s) | Stored for each live byte | Packs |
|---|---|---|---|
| The emptiest packs first; dead bytes up to half the size | 14.7 | 3.47 | 70 |
| The same, in smaller batches | 16.2 | 3.72 | 72 |
| By age times dead over live bytes | 13.9 | 3.23 | 122 |
| And compaction writes each space to packs of its own | 13.9 | 3.21 | 136 |
| And so do cuts of over 2 MiB, with a pack small under 256 KiB | 13.9 | 3.22 | 234 |
| **And small under 128 KiB, with dead bytes up to two fifths** | 13.2 | 3.03 | 520 |
| The same with a third, and the square root of the age | 14.3 | 3.23 | 495 |

Memory there dies in 3 s and files in 137. The emptiest packs were the young ones, whose last pages of memory were about to die by themselves. Separate packs gained nothing at first,
because each pack of files then counted as small and was copied for that.

A typical agent went from 2.31 to 2.07 MB/s, of which 1.8 are its checkpoints. The price is in its restore: 193 packs in place of 116, and 2.7 bytes of memory fetched for each live one in place of 2.3.

With the lower bound, an actor that appends 200 KB at each commit would have gained a pack each time for ever. So there is a second one, of 768 packs under 1 MiB.

The lower bound also let a generation reach 88 packs in a test that allows 80, so 28 small packs are now tolerated in place of 48. The tables above are with 48.

## Result

The real agent, three runs on one machine of 8 cores. Each figure is the median of seven.

| Build | Stored for each live byte | First answer after 10, and 2,000 (s) | All data read (s) |
|---|---|---|---|
| cf0991a | 2.84 | 0.21, 0.17 | 1.0, 1.3 |
| Between those | 2.83 | 0.22, 0.33 | 1.2, 2.5 |
| 5e6e0fa | 2.83 | 0.25, 0.29 | 1.5, 2.0 |

The first answer is within the spread of the seven, which reaches 0.4 to 0.9 s. Reading all data is always slower, since it fetches dead bytes from more packs.

## Two thousand generations on version 5

Medians of seven samples in one run, on 8 cores: `stet bench --workloads c --paces hot --memory 64MiB --files 320MiB --generations 2000 --interval 300ms --bandwidth 100MiB`

| A hot agent, after | 10 | 2,000 | Target |
|---|---|---|---|
| Stored for each live byte, with the last minute's generations, on version 3 | 0.66 | 2.83 | 3 |
| Cold restore to the first answer (s) | 0.37 | 0.21 | No slower |
| Until it has read all its data (s) | 2.4 | 0.9 | |
