// Package generator tests the engine with seeded programs that make random system calls
// and compare every result with a model, while cuts and restores land at random.
//
// testdata/calls.c covers descriptors, files, pipes, sockets, signals, threads, fork and
// exec. The memory package's churn.c, which covers mappings, runs beside it. Half of the restores
// are under pressure: at the memory limit, on a full disk, with no inodes or descriptors left, or with
// modes, owners and names changed. A seed fixes the programs' choices but not where the cuts land.
//
// testdata/family.c covers the pages that forks share, shared memory and dead timers, through failed commits and shed stages.
//
// testdata/sandboxes.c covers nested namespaces and their mounts. Bubblewrap is restored at random instants of its work.
//
// testdata/rights.py covers what processes hold from before they gave up the right to make it.
//
// For a longer run:
//
//	go test ./test/fidelity/generator -seeds 100 -restores 20 -pressure -timeout 1h
package generator
