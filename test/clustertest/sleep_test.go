package clustertest

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// runTicking starts a server that is woken for its timers, and returns once it has fallen asleep.
func (c *cluster) runTicking(name string) *v1.Actor {
	c.t.Helper()
	a := &v1.Spec{Name: name, Args: []string{"agent", "ticks"}, IdleAfter: durationpb.New(time.Second), Lifetime: durationpb.New(time.Hour), SuspendAtExpiry: true}
	must(c.Run(c.ctx, a, "", nil))(c.t)
	c.eventually(name+" sleeps", func() bool { return c.inspect(name).State == "suspended" })
	return c.inspect(name)
}

// outwaitTimers returns once the earlier ones would have been woken.
func (c *cluster) outwaitTimers() {
	c.t.Helper()
	epoch := c.runTicking("later").Epoch
	c.eventually("a later one is woken", func() bool { return c.inspect("later").Epoch > epoch })
}

func TestNoTimerUndoesASuspension(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster, ...string){"new leader": (*cluster).kill, "lost index": (*cluster).wipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, epochs := newCluster(t, 1, 1), map[string]uint64{}
			for _, name := range []string{"asleep", "awake"} {
				if c.runTicking(name); name == "awake" {
					must(c.Resume(c.ctx, name))(t)
				}
				epochs[name] = must(c.Suspend(c.ctx, name))(t).Epoch
			}
			fault(c, "c1")
			c.start("c1")
			c.awaitReady()
			c.outwaitTimers()
			for name, epoch := range epochs {
				if a := c.inspect(name); a.State != "suspended" || a.Epoch != epoch {
					t.Errorf("%s was suspended in epoch %d, and is %s in epoch %d", name, epoch, a.State, a.Epoch)
				}
			}
		})
	}
}

func TestAnActorThatExpiresInItsSleepIsLeftAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	a := c.runTicking("a")
	must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Lifetime: durationpb.New(time.Second)}))(t)
	c.outwaitTimers()
	var reads atomic.Int64
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == "heads/"+a.Id {
			reads.Add(1)
		}
		return apply()
	})
	time.Sleep(2 * time.Second) // Nothing is to happen, but a sweep may pass.
	if n := reads.Load(); n > 2 {
		t.Errorf("its head was read %d times", n)
	}
}
