package clustertest

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// The store stops between the last upload and its swap, and is recovered without that upload.
func TestAnActorOutlivesTheLossOfItsLastCommit(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*cluster) error{
		"move":       func(c *cluster) error { return errOf(c.Move(c.ctx, "w1-0", "w2")) },
		"suspension": func(c *cluster) error { return errOf(c.Suspend(c.ctx, "w1-0")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 2)
			urls, before := c.counting("w1", 1), c.inspect("w1-0")
			var packs sync.Map
			var uploaded, lost atomic.Bool
			c.store.SetFault(func(op blobtest.Op, apply func() error) error {
				switch {
				case op.Verb != "put" || lost.Load():
				case strings.HasPrefix(op.Key, "data/"+before.Id):
					packs.Store(op.Key, nil)
					uploaded.Store(true)
				case op.Key == "heads/"+before.Id && uploaded.Load() && !lost.Swap(true):
					for key := range packs.Range {
						check(t, c.store.Delete(c.ctx, key.(string)))
					}
					check(t, errOf(snapshot.NewRepo(c.store).Heads.Mark(c.ctx, before.Id, "recovery")))
				}
				return apply()
			})
			if err := leave(c); err == nil || !strings.Contains(err.Error(), "the store has lost") {
				t.Errorf("the call gives %v", err)
			}
			c.expect(urls, "w1")
			equal(t, c.inspect("w1-0").Epoch, before.Epoch)
			must(c.Move(c.ctx, "w1-0", "w2"))(t)
			c.expect(urls, "w2")
		})
	}
}

func TestASuspendedActorIsNotSaidToBeSavedInWhatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	a := must(c.Suspend(c.ctx, "a"))(t)
	check(t, errOf(snapshot.NewRepo(c.store).Heads.Mark(c.ctx, a.Id, "recovery")))
	must(c.Save(c.ctx, "a", ""))(t)
	for o, err := range c.store.List(c.ctx, "data/"+a.Id) {
		check(t, err)
		check(t, c.store.Delete(c.ctx, o.Key))
	}
	refused(t, errOf(c.Save(c.ctx, "a", "")), connect.CodeFailedPrecondition, "has lost part of a")
	refused(t, errOf(c.Fork(c.ctx, "a", "b", 0)), connect.CodeFailedPrecondition, "has lost part of a")
	refused(t, errOf(c.Suspend(c.ctx, "a")), connect.CodeFailedPrecondition, "has lost part of a")
}

func TestNoCallTakesALostGenerationForSaved(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(c *cluster, id, key string) error{
		"in a recovery": func(c *cluster, id, key string) error {
			repo := snapshot.NewRepo(c.store)
			return errors.Join(c.store.Delete(c.ctx, key), errOf(repo.Heads.Mark(c.ctx, id, "recovery")), repo.Recovery.Announce(c.ctx, "recovery"))
		},
		"without one": func(c *cluster, _, key string) error {
			return errors.Join(errOf(c.store.Put(c.ctx, format.LostPrefix+key, nil, blob.Condition{})),
				errOf(c.store.Put(c.ctx, format.LossesKey, []byte(key), blob.Condition{})))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.run("a", "")
			c.run("whole", "")
			api := stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+c.controllers[0])
			labelled := func() error {
				return errOf(api.Checkpoint(c.ctx, connect.NewRequest(&v1.CheckpointRequest{Name: "a", Label: "l", RequestId: "r1"})))
			}
			check(t, labelled())
			a := must(c.Suspend(c.ctx, "a"))(t)
			for _, o := range collect(t, c.store.List(c.ctx, "data/"+a.Id)) {
				check(t, lose(c, a.Id, o.Key))
			}
			refused(t, labelled(), connect.CodeFailedPrecondition, "has lost part of a")
			refused(t, errOf(c.Save(c.ctx, "a", "")), connect.CodeFailedPrecondition, "has lost part of a")
			if unsaved := must(c.Halt(c.ctx))(t); len(unsaved) != 1 || !strings.Contains(unsaved["a"], "has lost part of a") {
				t.Errorf("a halt names %v", unsaved)
			}
		})
	}
}

func TestDamageIsRefusedWithACode(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*cluster, blob.Object) error{
		"missing": func(c *cluster, o blob.Object) error { return c.store.Delete(c.ctx, o.Key) },
		"altered": func(c *cluster, o blob.Object) error {
			return errOf(c.store.Put(c.ctx, o.Key, make([]byte, o.Size), blob.Condition{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.run("a", "")
			a := must(c.Suspend(c.ctx, "a"))(t)
			for _, o := range collect(t, c.store.List(c.ctx, "data/"+a.Id)) {
				check(t, damage(c, o))
			}
			refused(t, errOf(c.Fork(c.ctx, "a", "b", a.Generation)), connect.CodeFailedPrecondition, "of a is damaged")
			refused(t, errOf(c.Inspect(c.ctx, "b")), connect.CodeNotFound, "no actor is named b")
			refused(t, errOf(c.Rollback(c.ctx, "a", a.Generation)), connect.CodeFailedPrecondition, "of a is damaged")
			equal(t, c.inspect("a").Generation, a.Generation)
			refused(t, c.Logs(c.ctx, "a", false, func(*v1.Record) error { return nil }), connect.CodeFailedPrecondition, "stored data is damaged")

			must(c.store.Put(c.ctx, "heads/"+a.Id, []byte("{}"), blob.Condition{}))(t)
			refused(t, errOf(c.History(c.ctx, "a")), connect.CodeFailedPrecondition, "stored data is damaged")
		})
	}
}

func TestAHeadThatIsTooDamagedForANewIndexIsReported(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	c.wipe("c1")
	whole, _, err := c.store.Get(c.ctx, "heads/"+id)
	check(t, err)
	must(c.store.Put(c.ctx, "heads/"+id, []byte("{}"), blob.Condition{}))(t)
	c.start("c1")
	c.awaitReady()
	listed := collect(t, c.List(c.ctx))
	equal(t, len(listed), 1)
	equal(t, listed[0].Name+" "+listed[0].State, "damaged-"+id+" unreachable")
	problems := must(c.Check(c.ctx, ""))(t).Problems
	equal(t, len(problems), 1)
	contains(t, problems[0], id)
	acme, _, _ := c.tenant("acme")
	equal(t, len(collect(t, acme.List(c.ctx))), 0)
	if told := must(acme.Check(c.ctx, ""))(t).Problems; len(told) != 1 || strings.Contains(told[0], id) {
		t.Errorf("a tenant is told %q", told)
	}

	must(c.store.Put(c.ctx, "heads/"+id, whole, blob.Condition{}))(t)
	c.eventually("it is listed again", func() bool {
		listed := collect(t, c.List(c.ctx))
		return len(listed) == 1 && listed[0].Name == "a"
	})
	equal(t, len(must(c.Check(c.ctx, ""))(t).Problems), 0)
}

func TestANewIndexListsAnActorWhoseDamagedHeadShowsItsName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	acme, _, _ := c.tenant("acme")
	other, _, _ := c.tenant("other")
	must(acme.Run(c.ctx, specOf("a", "agent"), "", nil))(t)
	id := must(c.Suspend(c.ctx, "acme/a"))(t).Id
	c.wipe("c1")
	whole, _, err := c.store.Get(c.ctx, "heads/"+id)
	check(t, err)
	must(c.store.Put(c.ctx, "heads/"+id, whole[:len(whole)-9], blob.Condition{}))(t)
	c.start("c1")
	c.awaitReady()
	listed := collect(t, acme.List(c.ctx))
	equal(t, len(listed), 1)
	equal(t, listed[0].Name, "a")
	contains(t, must(acme.Inspect(c.ctx, "a"))(t).Reason, "damaged")
	equal(t, len(must(acme.Check(c.ctx, "a"))(t).Problems), 1)
	equal(t, len(collect(t, other.List(c.ctx))), 0)

	must(c.store.Put(c.ctx, "heads/"+id, whole, blob.Condition{}))(t)
	c.eventually("it is whole again", func() bool { return must(acme.Inspect(c.ctx, "a"))(t).State == "suspended" })
	equal(t, len(collect(t, acme.List(c.ctx))), 1)
}
