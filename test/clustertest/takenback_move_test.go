package clustertest

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// The target takes its rules from the head. The recovery is never announced, which holds the leader before its look.
func TestAMoveJustAfterARecoveryKeepsItsRules(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	id := c.loseRules("a")
	var swapping sync.Mutex
	var handed atomic.Pointer[heads.Head]
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb != "put" || op.Key != "heads/"+id {
			return apply()
		}
		swapping.Lock()
		defer swapping.Unlock()
		err := apply()
		if h, _ := snapshot.NewRepo(c.store).Heads.Get(c.ctx, id); h.Owner.Node == "w2" {
			handed.CompareAndSwap(nil, &h)
		}
		return err
	})
	must(c.Move(c.ctx, "a", "w2"))(t)
	c.eventually("it is handed over", func() bool { return handed.Load() != nil })
	equal(t, handed.Load().Spec.Outbound != nil, true)
}
