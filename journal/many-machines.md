# Version 5 on many machines

## The questions

One machine of 32 cores shares a kernel, a disk and a page cache among all nodes, and its links are loopback. That left these open.

| Question | Why one machine cannot answer it | Smallest cluster |
|---|---|---|
| What do the reference worker's agents lose when their followers and the store are across a link? | A hot actor's cuts, and the upload at its adoption, cost nothing on loopback. Successors share the dead worker's cores. | Three workers of 8 cores, and a store that is large enough to code |
| What is a drain's blackout? | On one kernel a move waits for its source to give up its device numbers. | The same |
| Do 60 workers with 4,500 real actors drain at once without loss, also if a zone is lost meanwhile? | It holds a few hundred real actors. | About 140 small workers |
| Do 150,000 emulated actors that commit outlive a zone? | The leader, the store and the emulator starve each other. | 34 machines of 8 cores |
| Does the store's throughput grow from 12 nodes to 48, and its repair with it? | All nodes share one disk. | 48 small store nodes, and clients |
| Does every acknowledged pack outlive a power cut of all store nodes? | A killed process keeps its unsynced writes. | The same |
