# Benchmarks that version 7 has not run

These keep their targets and commands. Their last runs are of earlier versions, so [the manual](../docs/performance.md) gives no figure for them.

## One agent alone

A C agent with 1 GiB each of memory and files measures what it sees itself, on 8 cores that the cluster shares.

    stet bench --workloads c --files 1GiB --windows 6 --deaths 0 --drains 0 --workers 2

| Figure | Target for a typical agent | For a hot one | [Last runs](version-5-figures.md#slowdown-and-pauses) |
|---|---|---|---|
| Longest pause, over that of a run without checkpoints | 10 ms | 25 ms | Missed in some |
| A `checkpoint` call at a random moment | 200 ms | 200 ms | A typical agent met it; a hot one took seconds |
| Extra memory at peak, with [the worker's shared buffer](../docs/thresholds.md#memory-for-a-cut) | 10% | | Missed: it can exceed the agent's own memory |

A program that only rewrites 1 GiB, and is cut every 5 s, misses its target of 10%: `go test ./internal/engine/memory -run '^$' -bench Cut/flat/auto -benchtime 6x`


## Wake, fork and drain

A typical agent has 1 GiB of memory and 5 GiB of files, on 8 cores and tmpfs. A fork includes its parent's checkpoint.

    stet bench --paces typical --workers 2 --windows 0 --deaths 0 --drains 1

| Figure | Target | [Last runs](version-5-figures.md#checkpoints-restores-and-drains) |
|---|---|---|
| `resume` to the first answer, on a worker that has the data | 0.3 s | Missed in most |
| The same on one that has none | 0.7 s | Missed by Go and Java |
| A fork, until the copy runs | 0.5 s | Met |
| The blackout in a drain | 0.5 s | Missed |

## Durable replies

Each durable reply waits for a checkpoint. That makes a small actor's reply [about ten times as slow](version-5-figures.md#connections-and-replies) for one client.

    go test ./test/e2e -run '^$' -bench Replies -benchtime 3s

## Other benchmarks

| What | Target | Method | Last runs |
|---|---|---|---|
| A hot program beside CRIU | A checkpoint as quick, and a restore in half the time | The program rewrites 300 MiB/s of 1 GiB, and is saved after a second. Stet syncs three copies of the changes, and CRIU one dump, to one disk | [The first met, the second missed](version-5-figures.md#checkpoints-restores-and-drains) |
| Loading a volume | 1.5 GB/s | From `resume` until a hot agent's 5 GiB are on the worker | [Missed](version-5-figures.md#checkpoints-restores-and-drains) |
| A first save, from an agent's having filled its memory and files | 10 s | `fleet starts WORKER c --pace typical --memory 1024 --files 5120` | [Met, but not when hot](first-saves.md#summary-for-version-3) |
| 2,000 generations | Three stored bytes for each live one, and no slower restore | `stet bench --workloads c --paces hot --memory 64MiB --files 320MiB --generations 2000 --interval 300ms --bandwidth 100MiB` | [Met](compaction.md#two-thousand-generations-on-version-5) |
| A hundred copies of a template on one worker | Each answers in 1 s | `go test ./test/e2e -run '^$' -bench AHundredCopies -benchtime 1x` | [Met ten at a time, but not all at once](version-5-figures.md#connections-and-replies) |
| The first read of an image's files | 1.2 times the native time | Timed around the `stet` command | [Missed](images.md#images-and-copies-on-version-2) |
| Calls from the command line, curl and each client | | `go test ./sdk -run '^$' -bench Interfaces -benchtime 2x` | [Journal](version-5-figures.md#interfaces) |
