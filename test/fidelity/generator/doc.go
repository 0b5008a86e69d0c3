// Package generator tests the engine with seeded programs that make random system calls
// and compare every result with a model, while cuts and restores land at random.
//
// testdata/calls.c covers descriptors, files, pipes, sockets, signals, threads, fork and
// exec. The memory package's churn.c, which covers mappings, runs beside it. A seed fixes
// the programs' choices but not where the cuts land. For a longer run:
//
//	go test ./test/fidelity/generator -seeds 100 -restores 50 -timeout 1h
package generator
