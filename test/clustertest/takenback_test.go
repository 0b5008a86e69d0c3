package clustertest

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/token"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// keep returns a function that puts an object back as it is now, as a recovery from an older disk does.
func (c *cluster) keep(key string) (takeBack func()) {
	data, _, err := c.store.Get(c.ctx, key)
	if errors.Is(err, blob.ErrNotFound) {
		return func() { check(c.t, c.store.Delete(c.ctx, key)) }
	}
	check(c.t, err)
	return func() { must(c.store.Put(c.ctx, key, data, blob.Condition{}))(c.t) }
}

// recoverHead does to a head what a recovery does that has heard nothing from the controllers.
func (c *cluster) recoverHead(id string) {
	repo := snapshot.NewRepo(c.store)
	must(repo.Heads.Mark(c.ctx, id, "recovery"))(c.t)
	must(repo.Recovery.Skip(c.ctx, id))(c.t)
}

func (c *cluster) announceRecovery() {
	check(c.t, snapshot.NewRepo(c.store).Recovery.Announce(c.ctx, "recovery"))
}

func (c *cluster) storedHead(id string) heads.Head {
	return must(snapshot.NewRepo(c.store).Heads.Get(c.ctx, id))(c.t)
}

func TestAnUpdateOutlivesARecoveryThatLosesIt(t *testing.T) {
	t.Parallel()
	for name, early := range map[string]bool{"the leader puts it back": false, "another update comes first": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			c.run("a", "")
			id := must(c.Suspend(c.ctx, "a"))(t).Id
			must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Shared: new(true)}))(t)
			must(c.Update(c.ctx, lifetime("a", time.Hour)))(t)
			takeBack := c.keep("heads/" + id)
			must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Shared: new(false), Publish: []uint32{9000}}))(t)
			expires := must(c.Update(c.ctx, lifetime("a", 10*time.Hour)))(t).Expires.AsTime()
			takeBack()
			c.recoverHead(id)
			if early {
				equal(t, must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Publish: []uint32{9001}}))(t).Expires.AsTime(), expires)
			} else {
				c.announceRecovery()
			}
			c.eventually("the head has it again", func() bool {
				s := c.storedHead(id).Spec
				return !s.Shared && s.Expires.Equal(expires) && s.Lifetime == 10*time.Hour && slices.Contains(s.Ports, 9000)
			})
		})
	}
}

func TestAChangeOfOneLimitOutlivesARecoveryThatLosesIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	updated := map[string]heads.Head{}
	for _, req := range []*v1.UpdateRequest{
		{Name: "memory", MemoryBytes: 8 << 30}, {Name: "cpus", Cpus: new(1.0)},
		{Name: "outbound", Outbound: &v1.Outbound{}}, {Name: "labels", Labels: map[string]string{"k": "v"}},
	} {
		c.run(req.Name, "")
		id := must(c.Suspend(c.ctx, req.Name))(t).Id
		takeBack := c.keep("heads/" + id)
		must(c.Update(c.ctx, req))(t)
		updated[id] = c.storedHead(id)
		takeBack()
		c.recoverHead(id)
	}
	c.announceRecovery()
	for id, h := range updated {
		c.eventually("the head has its "+h.Spec.Name+" again", func() bool { return reflect.DeepEqual(c.storedHead(id).Spec, h.Spec) })
	}
}

func TestAnActorWhoseExitARecoveryLosesGoesOn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	a := c.inspect("a")
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	takeBack := c.keep("heads/" + a.Id)
	c.get(a.Urls[httpPort] + "/exit")
	c.eventually("the leader knows of the exit", func() bool {
		return connect.CodeOf(errOf(c.Resume(c.ctx, "a"))) == connect.CodeFailedPrecondition
	})
	takeBack()
	c.recoverHead(a.Id)
	c.announceRecovery()
	c.eventually("it runs again", func() bool { return c.inspect("a").State == "running" })
}

// Otherwise it would run once the controllers had lost their disks.
func TestASuspensionThatARecoveryLosesIsStoredAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := c.inspect("a").Id
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	takeBack := c.keep("heads/" + id)
	must(c.Suspend(c.ctx, "a"))(t)
	takeBack()
	c.recoverHead(id)
	c.announceRecovery()
	c.eventually("the head rests", func() bool { return c.storedHead(id).State == heads.Suspended })
}

func TestAnActorRunsAfterASecondRecoveryFromOneBackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	takeBack := c.keep("heads/" + id)
	// Skipped twice, the numbers are days ahead of the clock. So the next recovery falls short of them, whenever it comes.
	c.recoverHead(id)
	c.recoverHead(id)
	must(c.Resume(c.ctx, "a"))(t)
	before := must(c.Suspend(c.ctx, "a"))(t)
	takeBack()
	c.recoverHead(id)
	c.announceRecovery()
	c.eventually("its numbers are new", func() bool {
		h := c.storedHead(id)
		return h.Epoch > before.Epoch && h.Generation > before.Generation
	})
	equal(t, must(c.Resume(c.ctx, "a"))(t).State, "running")
}

func TestTheLeaderForgetsTheTokensAndQuotasThatARecoveryLoses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	tokens, quotas := c.keep("access/tokens"), c.keep("access/quotas")
	refuses := func(list func() error) bool { return connect.CodeOf(list()) == connect.CodeUnauthenticated }
	lose := func() (id string, call func() error) {
		user, id, _ := c.tenant("t")
		call = func() error { return errOf(user.Quotas(c.ctx)) }
		check(t, call())
		tokens()
		return id, call
	}
	id, call := lose()
	refused(t, c.RevokeToken(c.ctx, id), connect.CodeNotFound, "no token has that ID")
	c.eventually("a token that is said not to exist is refused", func() bool { return refuses(call) })

	_, call = lose()
	must(c.SetQuota(c.ctx, "t", &v1.Amounts{Actors: 1}))(t)
	quotas()
	c.announceRecovery()
	c.eventually("the token is refused", func() bool { return refuses(call) })
	c.eventually("the quota is gone", func() bool { return len(must(c.Quotas(c.ctx))(t)) == 0 })
}

func TestARemovalWhoseTombstoneARecoveryLosesEnds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	takeBack := c.keep("heads/" + id)
	var sweeps atomic.Int64
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "list" && strings.HasPrefix(op.Key, "data/"+id) {
			sweeps.Add(1)
			return errCut
		}
		return apply()
	})
	removal := background(func() error { return c.Remove(c.ctx, "a") })
	c.eventually("it is being swept", func() bool { return sweeps.Load() > 0 })
	takeBack()
	c.recoverHead(id)
	c.announceRecovery()
	c.eventually("it has a tombstone again", func() bool { return c.storedHead(id).State == heads.Removed })
	c.store.SetFault(nil)
	check(t, removal())
}

// Of two heads with one name, a rebuild of the index would give it to whichever it read first.
func TestAnActorThatComesBackUnderAnotherNameKeepsThat(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	old := must(c.Suspend(c.ctx, "a"))(t).Id
	takeBack := c.keep("heads/" + old)
	check(t, c.Remove(c.ctx, "a"))
	c.run("a", "")
	heir := c.inspect("a").Id
	takeBack()
	c.recoverHead(old)
	c.announceRecovery()
	c.eventually("its head has another name", func() bool { return c.storedHead(old).Spec.Name == "a-"+old })
	equal(t, c.storedHead(old).FirstName, "a")
	c.wipe("c1")
	c.start("c1")
	c.awaitReady()
	equal(t, c.inspect("a").Id, heir)
	equal(t, c.inspect("a-"+old).Id, old)
}

func TestARecoverySharesNoStateFromBeforeTheSharing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	takeBack := c.keep("heads/" + id)
	must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Shared: new(true)}))(t)
	takeBack()
	c.recoverHead(id)
	copyIt := func() error {
		return errOf(c.repeatingAPI().Fork(c.ctx, connect.NewRequest(&v1.ForkRequest{Template: "a", NewName: "b"})))
	}
	refused(t, copyIt(), connect.CodeNotFound, "no shared actor")
	c.announceRecovery()
	c.eventually("it is shown as private", func() bool { return !c.inspect("a").Shared })
	refused(t, copyIt(), connect.CodeNotFound, "no shared actor")
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == "heads/"+id { // Even a slow call is not told of the recovery's loss, which came before it.
			time.Sleep(200 * time.Millisecond)
		}
		return apply()
	})
	must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Shared: new(true)}))(t)
	check(t, copyIt())
}

// The recovery is never announced, so only the start can put the update back.
func TestNoActorStartsUnderRulesThatARecoveryHasBroughtBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	takeBack := c.keep("heads/" + id)
	must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Outbound: &v1.Outbound{}}))(t)
	takeBack()
	c.recoverHead(id)
	must(c.Resume(c.ctx, "a"))(t)
	equal(t, c.storedHead(id).Spec.Outbound != nil, true)
}

// A recovery revokes the tokens that the leader cannot name without the store.
func TestALeaderThatBeganWithoutTheStoreReadsTheTokensUnasked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	_, id, _ := c.tenant("acme")
	c.kill("c1")
	var reads atomic.Int64
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == token.Key && reads.Add(1) != 3 {
			return blob.ErrFull // No read repeats that by itself.
		}
		return apply()
	})
	c.start("c1")
	c.eventually("it has tried again", func() bool { return reads.Load() >= 3 })
	equal(t, must(c.Tokens(c.ctx, ""))(t)[0].Id, id)
}

func TestARecoverySharesNoStateThatWasWithdrawn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	share := func(on bool) { must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Shared: &on}))(t) }
	share(true)
	takeBack := c.keep("heads/" + id)
	share(false)
	share(true)
	takeBack()
	c.recoverHead(id)
	c.announceRecovery()
	c.eventually("it is private", func() bool { return !c.inspect("a").Shared && !c.storedHead(id).Spec.Shared })
}

func TestAnInstanceHearsOfTheLimitsThatTheLeaderPutsBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := c.loseRules("a")
	var told atomic.Bool
	c.nodes["w1"].host.beforeResize.Store(new(func() { told.Store(true) }))
	c.announceRecovery()
	c.eventually("its worker is told", told.Load)
	equal(t, c.storedHead(id).Spec.Outbound != nil, true)
}

// loseRules gives a running actor outbound rules, and has a recovery take those out of its head. It returns its ID.
func (c *cluster) loseRules(name string) string {
	id := must(c.Update(c.ctx, &v1.UpdateRequest{Name: name, Outbound: &v1.Outbound{}}))(c.t).Id
	table := snapshot.NewRepo(c.store).Heads
	must(table.Respec(c.ctx, id, func(h heads.Head) (spec.Actor, error) { h.Spec.Outbound = nil; return h.Spec, nil }))(c.t)
	must(table.Mark(c.ctx, id, "recovery"))(c.t)
	return id
}
