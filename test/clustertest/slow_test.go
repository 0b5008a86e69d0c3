package clustertest

import (
	"fmt"
	"runtime"
	"testing"
	"time"
)

func TestARestartOnASlowStoreKeepsItsActors(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	urls, w1 := c.counting("w1", 3), c.nodes["w1"]
	w1.stop()
	w1.host.slow.Lock()
	c.start("w1")
	time.Sleep(25 * time.Second) // The old lease ends, and the leader's patience with the new one.
	w1.host.slow.Unlock()
	c.expect(urls, "w1")
}

func TestColdStartsQueueAndMovesDoNot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	moved, host := c.counting("w2", 1), c.nodes["w1"].host
	slots := int32(max(8, 2*runtime.GOMAXPROCS(0)))
	host.slow.Lock()
	var calls []func() error
	for i := range slots + 5 {
		calls = append(calls, background(func() error { return errOf(c.Run(c.ctx, specOf(fmt.Sprint("a", i), "agent"), "w1", nil)) }))
	}
	c.eventually("the slots fill", func() bool { return host.reading.Load() >= slots })
	calls = append(calls, background(func() error { return errOf(c.Move(c.ctx, "w2-0", "w1")) }))
	c.eventually("the move starts", func() bool { return host.reading.Load() > slots })
	time.Sleep(time.Second)
	reading := host.reading.Load()
	host.slow.Unlock()
	equal(t, reading, slots+1)
	for _, wait := range calls {
		check(t, wait())
	}
	c.expect(moved, "w1")
}

func TestOneTenantsSlowStartsHoldUpNoOthersFailover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	acme, _, _ := c.tenant("acme")
	must(acme.Run(c.ctx, specOf("a", "agent"), "", nil))(t)
	must(acme.Checkpoint(c.ctx, "a", ""))(t)
	c.addWorker(2)
	c.awaitReady()
	host, slots := c.nodes["w2"].host, int32(max(8, 2*runtime.GOMAXPROCS(0)))
	host.large.Lock()
	var calls []func() error
	for i := range slots + 5 {
		calls = append(calls, background(func() error { return errOf(c.Run(c.ctx, specOf(fmt.Sprint("a", i), "large"), "w2", nil)) }))
	}
	c.eventually("one tenant has all the slots", func() bool { return host.reading.Load() >= slots })
	c.kill("w1")
	c.eventually("the other's actor fails over", func() bool {
		a := c.inspect("acme/a")
		return a.Node == "w2" && a.State == "running"
	})
	host.large.Unlock()
	for _, wait := range calls {
		check(t, wait())
	}
}
