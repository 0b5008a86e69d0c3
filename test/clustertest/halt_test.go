package clustertest

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// holdNewHead holds up the first write of a head other than that of the actor with this ID.
func (c *cluster) holdNewHead(old string) (reached func() bool, release func()) {
	gate := make(chan struct{})
	var held atomic.Bool
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "put" && strings.HasPrefix(op.Key, "heads/") && op.Key != "heads/"+old && !held.Swap(true) {
			<-gate
		}
		return apply()
	})
	release = sync.OnceFunc(func() { close(gate) })
	c.t.Cleanup(release)
	return held.Load, release
}

func TestAForkThatAHaltOvertakesReturnsOnceItRuns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	saved := must(c.Checkpoint(c.ctx, "a", "first"))(t)
	reached, release := c.holdNewHead(c.inspect("a").Id)
	fork := background(func() *v1.Actor { b, _ := c.Fork(c.ctx, "a", "b", saved); return b })
	c.eventually("the fork is under way", reached)
	must(c.Halt(c.ctx))(t)
	release()
	c.eventually("the copy is halted", func() bool { return c.inspect("b").State == "suspended" })
	refused(t, errOf(c.Rollback(c.ctx, "a", saved)), connect.CodeFailedPrecondition, "halted")
	must(c.Wake(c.ctx))(t)
	equal(t, fork().GetState(), "running")
}

func TestALostIndexForgetsNoHaltAndNoCordon(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	check(t, c.Drain(c.ctx, []string{"w2"}, nil))
	c.kill("w2")
	must(c.Halt(c.ctx))(t)
	loseIndex := func(want string) {
		c.wipe("c1")
		c.start("c1", "w2")
		c.eventually("w2 is "+want, func() bool { states, _ := c.states(); return states["w2"] == want })
	}
	loseIndex("drained")
	refused(t, errOf(c.Resume(c.ctx, "a")), connect.CodeFailedPrecondition, "halted")
	equal(t, len(c.nodes["w1"].host.all()), 0)

	must(c.Wake(c.ctx))(t)
	check(t, c.Uncordon(c.ctx, []string{"w2"}))
	c.kill("w2")
	loseIndex("ready")
	c.run("b", "w2")
}

func TestAHaltThatARecoveryBringsBackIsUndone(t *testing.T) {
	t.Parallel()
	const key = "control/holds"
	c := newCluster(t, 1, 1)
	must(c.Halt(c.ctx))(t)
	c.eventually("the halt is stored", func() bool { _, _, err := c.store.Get(c.ctx, key); return err == nil })
	halted, _, _ := c.store.Get(c.ctx, key)
	woken := func() bool { now, _, err := c.store.Get(c.ctx, key); return err == nil && !bytes.Equal(now, halted) }
	takeBack := c.keep(key)
	must(c.Wake(c.ctx))(t)
	c.eventually("its end is stored", woken)
	takeBack()
	c.announceRecovery()
	c.eventually("its end is stored again", woken)
	c.wipe("c1")
	c.start("c1")
	c.awaitReady()
	c.run("a", "")
}
