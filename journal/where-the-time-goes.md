# Where the time goes

## The questions

| Question | Why a shared machine cannot answer it | Smallest cluster |
|---|---|---|
| Why do bursting agents lose 21 to 45 s, and age their neighbours' cuts? | It needs 32 quiet cores, and every node's logs. | One machine of 32 cores |
| Which way to store a takeover's cut is best, and did de328d9d cost a hot actor a second? | The differences are tenths of a second, and need many deaths on quiet cores. | Eight machines of 8 cores, each of which runs every variant in turn |
| Where does a death's time go when the dead worker's actors scatter over busy workers? | On one machine links cost nothing, and successors share cores and a disk. | Three reference workers' actors on 16 workers of 8 cores, and 24 store nodes to hold them |
