//go:build known

package clustertest

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// The store stops just after a move's swap, and is recovered with that swap and without its pack.
func TestKnownARecoveryKeepsAMovesSwapAndNotItsPack(t *testing.T) {
	c := newCluster(t, 1, 2)
	c.counting("w1", 1)
	before, repo := c.inspect("w1-0"), snapshot.NewRepo(c.store)
	var away atomic.Bool
	var stop sync.Once
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if away.Load() {
			return errors.New("the store is down")
		}
		err := apply()
		if op.Verb == "put" && op.Key == "heads/"+before.Id {
			if head, _ := repo.Heads.Get(c.ctx, before.Id); head.Owner.Node == "w2" {
				stop.Do(func() {
					check(t, c.store.Delete(c.ctx, head.Latest().Manifest.Key))
					away.Store(true)
				})
			}
		}
		return err
	})
	go func() { _, _ = c.Move(c.ctx, "w1-0", "w2") }()
	for !away.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(15 * time.Second)
	away.Store(false)
	must(repo.Heads.Mark(c.ctx, before.Id, "recovery"))(t)
	time.Sleep(15 * time.Second)
	if a := c.inspect("w1-0"); a.State != before.State {
		t.Errorf("it is %v: %s", a.State, a.LastError)
	}
}
