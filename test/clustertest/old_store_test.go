package clustertest

import (
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// backUp returns a function that puts an actor's objects back as they are now, and tells nobody.
func (c *cluster) backUp(id string) (putBack func()) {
	objects := map[string][]byte{}
	head := c.keep("heads/" + id)
	for _, o := range collect(c.t, c.store.List(c.ctx, "data/"+id)) {
		if data, _, err := c.store.Get(c.ctx, o.Key); err == nil { // Otherwise it was garbage.
			objects[o.Key] = data
		}
	}
	return func() {
		for key, data := range objects {
			must(c.store.Put(c.ctx, key, data, blob.Condition{}))(c.t)
		}
		head()
	}
}

// expectPast fails unless an actor tells of its loss, and commits under numbers that it has not had.
func (c *cluster) expectPast(lost heads.Head, survivor uint64) {
	c.t.Helper()
	var a *v1.Actor
	c.eventually("it runs in another instance", func() bool {
		a = c.inspect("a")
		return a.State == "running" && a.LastLoss != nil
	})
	manifests := map[uint64]format.Ref{} // A takeover names the survivor by its new number.
	for _, k := range c.storedHead(a.Id).Kept {
		manifests[k.Generation] = k.Manifest
	}
	want, kept := manifests[survivor]
	next := must(c.Checkpoint(c.ctx, "a", ""))(c.t)
	if a.Epoch <= lost.Epoch || next <= lost.Generation || !kept || manifests[a.LastLoss.Generation] != want {
		c.t.Errorf("epoch %d and generation %d follow %d and %d, and the loss is %v", a.Epoch, next, lost.Epoch, lost.Generation, a.LastLoss)
	}
}

func TestAnActorAtRestOutlivesABackupOfTheStore(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]struct{ rest, run func(*cluster) error }{
		"suspended": {
			func(c *cluster) error { return errOf(c.Suspend(c.ctx, "a")) },
			func(c *cluster) error { return errOf(c.Resume(c.ctx, "a")) },
		},
		"halted": {
			func(c *cluster) error { return errOf(c.Halt(c.ctx)) },
			func(c *cluster) error { return errOf(c.Wake(c.ctx)) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.run("a", "")
			id := c.inspect("a").Id
			check(t, way.rest(c))
			putBack, survivor := c.backUp(id), c.storedHead(id).Generation
			check(t, way.run(c))
			must(c.Checkpoint(c.ctx, "a", ""))(t)
			check(t, way.rest(c))
			lost := c.storedHead(id)
			c.kill("c1")
			putBack()
			c.start("c1")
			c.awaitReady()
			check(t, way.run(c))
			c.expectPast(lost, survivor)
		})
	}
}

// The backup has its epoch, so only the generations tell.
func TestAnActorThatRanThroughABackupOfTheStoreUsesNoGenerationTwice(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]func(c *cluster, putBack func()){
		"its worker remembers": func(c *cluster, putBack func()) {
			c.kill("c1")
			putBack()
			c.start("c1")
			c.awaitReady()
			_, _ = c.Checkpoint(c.ctx, "a", "") // The instance finds out.
		},
		"the leader remembers": func(c *cluster, putBack func()) {
			c.kill("w1")
			putBack()
			c.start("w1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.run("a", "")
			id, survivor := c.inspect("a").Id, must(c.Checkpoint(c.ctx, "a", ""))(t)
			putBack := c.backUp(id)
			for range 5 {
				must(c.Checkpoint(c.ctx, "a", ""))(t)
			}
			lost := c.storedHead(id)
			after(c, putBack)
			c.expectPast(lost, survivor)
		})
	}
}

func TestAnActorWhoseExitABackupOfTheStoreLacksGoesOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	url := c.run("a", "")
	a := must(c.Suspend(c.ctx, "a"))(t)
	putBack := c.backUp(a.Id)
	must(c.Resume(c.ctx, "a"))(t)
	c.get(url + "/exit")
	c.eventually("the leader knows of the exit", func() bool {
		return connect.CodeOf(errOf(c.Resume(c.ctx, "a"))) == connect.CodeFailedPrecondition
	})
	lost := c.storedHead(a.Id)
	putBack()
	c.expectPast(lost, a.Generation)
}
