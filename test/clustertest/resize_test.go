package clustertest

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

func TestAnActorThatOutgrowsALowerLimitKeepsItsOwnAndItsQuota(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	host, limit := c.nodes["w1"].host, c.inspect("a").Spec.MemoryBytes
	must(c.SetQuota(c.ctx, "default", &v1.Amounts{MemoryBytes: limit + 1<<30}))(t)
	beside := make(chan error, 1)
	host.beforeResize.Store(new(func() {
		host.surplus.Store(100 << 20)
		beside <- errOf(c.Run(c.ctx, specOf("b", "agent"), "", nil))
	}))
	refused(t, errOf(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", MemoryBytes: 32 << 20})), connect.CodeFailedPrecondition, "does not fit")
	refused(t, <-beside, connect.CodeResourceExhausted, "quota")
	equal(t, c.inspect("a").Spec.MemoryBytes, limit)
}

func TestMemoryIsNotTakenFromAnUnreachableActor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	a := c.inspect("a")
	c.nodes["w1"].host.leaderless.Store(true)
	c.eventually("it is missed", func() bool { states, _ := c.states(); return states["w1"] != "ready" })
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, _ = c.Update(brief, &v1.UpdateRequest{Name: "a", MemoryBytes: 32 << 20}) // It waits for the worker.
	if h := c.storedHead(a.Id); h.Owned() && h.Epoch == a.Epoch {
		equal(t, h.Spec.Memory, a.Spec.MemoryBytes)
	}
}

func TestAnUpdateOutlastsAWorkerThatNeverAnswersIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	over := make(chan struct{})
	defer close(over)
	c.nodes["w1"].host.beforeResize.Store(new(func() { <-over }))
	must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", MemoryBytes: 8 << 30}))(t)
}
