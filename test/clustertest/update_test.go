package clustertest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// holdWrite stops the next write of an actor's head. Reached tells that it has come, and release lets it land.
func (c *cluster) holdWrite(name string) (reached func() bool, release func()) {
	key, gate := "heads/"+c.inspect(name).Id, make(chan struct{})
	var held atomic.Bool
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op == (blobtest.Op{Verb: "put", Key: key}) && !held.Swap(true) {
			<-gate
		}
		return apply()
	})
	release = sync.OnceFunc(func() { close(gate) })
	c.t.Cleanup(release)
	return held.Load, release
}

func lifetime(name string, d time.Duration) *v1.UpdateRequest {
	return &v1.UpdateRequest{Name: name, Lifetime: durationpb.New(d)}
}

func TestAnActorThatHasExpiredTakesNoUpdate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	key := "heads/" + c.inspect("a").Id
	_, _ = c.Update(c.ctx, lifetime("a", time.Second)) // On a slow machine it has expired before the answer.
	gate := make(chan struct{})
	defer close(gate)
	var held atomic.Bool
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op == (blobtest.Op{Verb: "put", Key: key}) && !held.Swap(true) { // The tombstone.
			<-gate
		}
		return apply()
	})
	c.eventually("it is being removed", func() bool {
		a, err := c.Inspect(c.ctx, "a")
		return a.GetState() == "removing" || connect.CodeOf(err) == connect.CodeNotFound
	})
	refused(t, errOf(c.Update(c.ctx, lifetime("a", time.Hour))), connect.CodeNotFound, "")
}

func TestARepeatedUpdateUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, story := range []struct{ leaderDies, overtaken bool }{{false, false}, {true, false}, {true, true}} {
		c := newCluster(t, 1, 1)
		api := stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+c.controllers[0])
		c.run("a", "")
		first := lifetime("a", time.Hour)
		first.RequestId = "first"
		reached, release := c.holdWrite("a")
		ctx, leave := context.WithCancel(c.ctx)
		unanswered := background(func() error { return errOf(api.Update(ctx, connect.NewRequest(first))) })
		c.eventually("the swap is on its way", reached)
		leave()
		refused(t, unanswered(), connect.CodeCanceled, "")
		if story.leaderDies {
			c.kill("c1")
			c.start("c1")
		}
		if c.awaitReady(); !story.overtaken {
			release()
			c.eventually("the swap has landed", func() bool { return c.storedHead(c.inspect("a").Id).Spec.Lifetime == time.Hour })
		}
		must(c.Update(c.ctx, lifetime("a", 0)))(t)
		release()

		_, err := api.Update(c.ctx, connect.NewRequest(first))
		if story.overtaken {
			refused(t, err, connect.CodeAborted, "overtaken")
		} else {
			check(t, err)
		}
		if expires := c.inspect("a").Expires; expires != nil {
			t.Fatalf("it expires at %v", expires.AsTime())
		}
	}
}

func TestARepeatedUpdateThatHadLandedSucceedsAfterALaterOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	first, key, died := lifetime("a", time.Hour), "heads/"+c.inspect("a").Id, make(chan struct{})
	first.RequestId = "first"
	var begun, landed atomic.Bool
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op != (blobtest.Op{Verb: "put", Key: key}) || begun.Swap(true) {
			return apply()
		}
		landed.Store(apply() == nil)
		<-died
		return errCut
	})
	api := stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+c.controllers[0])
	unanswered := background(func() error { return errOf(api.Update(c.ctx, connect.NewRequest(first))) })
	c.eventually("the swap has landed", landed.Load)
	c.kill("c1")
	close(died)
	equal(t, unanswered() != nil, true)
	c.start("c1")
	c.awaitReady()
	must(c.Update(c.ctx, lifetime("a", 0)))(t)
	must(c.repeatingAPI().Update(c.ctx, connect.NewRequest(first)))(t)
	equal(t, c.inspect("a").Expires, nil)
}

func TestAnUpdateOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	reached, _ := c.holdWrite("a")
	update := background(func() error { return errOf(c.Update(c.ctx, lifetime("a", time.Hour))) })
	c.eventually("the swap is on its way", reached)
	c.kill("c1")
	c.start("c1")
	check(t, update())
	equal(t, c.inspect("a").Spec.Lifetime.AsDuration(), time.Hour)
}

func TestATemplateGivesNothingFromBeforeItWasShared(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	tenant, _, _ := c.tenant("acme")
	url := c.run("base", "")
	old := must(c.Checkpoint(c.ctx, "base", "old"))(t)
	equal(t, c.get(url+"/add"), "1")
	must(c.Update(c.ctx, &v1.UpdateRequest{Name: "base", Shared: new(true)}))(t)
	refused(t, errOf(tenant.ForkWith(c.ctx, &v1.ForkRequest{Template: "base", NewName: "a", Generation: old})), connect.CodeInvalidArgument, "newest")
	equal(t, c.get(must(tenant.ForkWith(c.ctx, &v1.ForkRequest{Template: "base", NewName: "a"}))(t).Urls[httpPort]+"/count"), "1")
}
