# Five seconds on a busy fleet

## The questions

| Question | Why a shared machine cannot answer it | Smallest cluster |
|---|---|---|
| Why do typical actors stay under 90% of their rate on their successor: Stet's work, a cold cache, or the host? | On one machine the owner and the successor are the same processors. | Two fleets of nine workers of 8 cores, one on each kind of store |
| What does each batch of changes gain, and what is then next? | Links cost nothing on one machine, and successors share cores and a disk. | The same |
| Is the result better than 13a1cdef's on the same machines? | The same | The same, with the builds swapped in three rounds |
| What does it lose at the benchmark's full size? | The same | 18 workers and 24 store nodes for each kind of store |
