package clustertest

import "testing"

func TestTheWorkersThatAreNotNeededAreNamedUntilTheyAreDrained(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 4)
	spare := must(c.SpareWorkers(c.ctx))(t)
	equal(t, len(spare), 2)
	check(t, c.Drain(c.ctx, spare, nil))
	equal(t, len(must(c.SpareWorkers(c.ctx))(t)), 0)
	contains(t, string(must(c.Metrics(c.ctx, "c1"))(t)), "\nstet_workers_wanted 2\n")
}
