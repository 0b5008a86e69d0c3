# guards-17: one actor made its neighbours' DNS fail

**How it showed.** While one actor asked for names whose server is silent, over 20 of another's 30 look-ups failed.

**Cause.** The worker's 512 places for queries, and as many for TCP connections, went to whoever came first.

**Fix.** There are 1,024, shared by the asking link with package `fair`.

**What failed.** The case still failed after that: a local cluster's hub relays the queries again, and gave the whole worker no more than one actor can use. It now has four times as many.

**Test.** `TestOneActorsSlowQueriesFailNoOthers` in `internal/node/network` failed with the old resolver. The case `dns-starved-by-neighbour` passes.

**Attempt to break it.** A second look only reran the case, which passes.
