package clustertest

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestAFeedOutlivesItsLeaderAndTheIndex(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	acme, token, _ := c.tenant("acme")
	other, _, _ := c.tenant("other")
	var unwritten, unanswered atomic.Bool
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if !strings.HasPrefix(op.Key, feed.Prefix) {
			return apply()
		}
		if op.Verb == "put" && unanswered.CompareAndSwap(true, false) {
			unwritten.Store(true)
			_ = apply()
		}
		if unwritten.Load() {
			return errCut
		}
		return apply()
	})
	var cursor uint64
	gaps := map[uint64]bool{}
	expect := func(want ...string) {
		t.Helper()
		for r, err := range acme.Feed(c.ctx, "", cursor, true) {
			check(t, err)
			cursor++
			equal(t, r.Cursor, cursor)
			equal(t, r.AfterGap, gaps[cursor])
			if r.Kind == "pending" {
				continue
			}
			equal(t, strings.TrimSuffix(fmt.Sprint(r.Name, " ", r.Kind, " ", r.By), " token:"+token), want[0])
			if want = want[1:]; len(want) == 0 {
				return
			}
		}
	}
	replaceLeader := func() {
		_, leader := c.states()
		c.kill(leader)
		unwritten.Store(false)
		c.start(leader)
		c.awaitReady()
	}
	loseIndex := func() {
		gaps[cursor+1] = true
		c.wipe("c1", "c2", "c3")
		unwritten.Store(false)
		c.start("c1", "c2", "c3")
		c.awaitReady()
	}

	unwritten.Store(true)
	must(acme.Run(c.ctx, specOf("a", "agent"), "", nil))(t)
	must(acme.Run(c.ctx, specOf("b", "agent"), "", nil))(t)
	check(t, acme.Remove(c.ctx, "b"))
	replaceLeader()
	expect("a create", "a running", "b create", "b running", "b remove", "b removed")

	unanswered.Store(true)
	must(acme.Suspend(c.ctx, "a"))(t)
	c.eventually("a write has landed unheard", unwritten.Load)
	replaceLeader()
	expect("a suspend", "a suspended")

	loseIndex()
	must(acme.Resume(c.ctx, "a"))(t)
	expect("a resume", "a running")

	unwritten.Store(true)
	check(t, acme.Remove(c.ctx, "a"))
	loseIndex()
	expect("a removed stet")

	equal(t, len(collect(t, other.Feed(c.ctx, "", 0, false))), 0)
	for _, err := range other.Feed(c.ctx, "acme", 0, true) {
		refused(t, err, connect.CodePermissionDenied, "its own tenant")
	}
}

func TestAFeedThatIsDeletedWholeUsesNoCursorAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	next := func(after uint64, kind string) *v1.FeedRecord {
		for r, err := range c.Feed(c.ctx, "", after, true) {
			if check(t, err); r.Kind == kind || kind == "" {
				return r
			}
		}
		return nil
	}
	c.run("a", "")
	next(0, "running")
	check(t, c.Remove(c.ctx, "a"))
	seen := next(0, "removed").Cursor
	c.kill("c1")
	for _, o := range collect(t, c.store.List(c.ctx, feed.Prefix)) {
		check(t, c.store.Delete(c.ctx, o.Key))
	}
	c.start("c1")
	c.awaitReady()
	c.run("b", "")
	// The first record may be one of a's again, if the leader died before the index let go of its note.
	if r := next(0, ""); r.Cursor <= seen || !r.AfterGap || next(seen, "").Cursor != r.Cursor {
		t.Errorf("after %d came %v", seen, r)
	}
}

func TestTheFeedHasTheExitCodeOfAnActorThatIsRemovedAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if strings.HasPrefix(op.Key, feed.Prefix) {
			return errCut
		}
		return apply()
	})
	c.get(c.run("a", "") + "/exit")
	c.eventually("the leader knows of the exit", func() bool {
		return connect.CodeOf(errOf(c.Resume(c.ctx, "a"))) == connect.CodeFailedPrecondition
	})
	check(t, c.Remove(c.ctx, "a"))
	c.store.SetFault(nil)
	for r, err := range c.Feed(c.ctx, "", 0, true) {
		if check(t, err); r.Kind == "exited" {
			equal(t, r.GetExitCode(), 3)
			return
		}
	}
}

func TestALeaderThatCannotFindAnActorRecordsNoNewInstance(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := c.inspect("a").Id
	c.nodes["w1"].host.leaderless.Store(true)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == "heads/"+id {
			return errCut
		}
		return apply()
	})
	c.kill("c1")
	c.start("c1")
	c.eventually("the leader has failed to read its head", func() bool {
		a, _ := c.Inspect(c.ctx, "a")
		return a.GetState() == "pending"
	})
	c.nodes["w1"].host.leaderless.Store(false)
	c.store.SetFault(nil)
	c.eventually("it is found", func() bool { return c.inspect("a").State == "running" })
	check(t, c.Remove(c.ctx, "a"))
	epochs := map[uint64]bool{}
	for r, err := range c.Feed(c.ctx, "", 0, true) {
		if check(t, err); r.Kind == "removed" {
			return
		} else if r.Kind == "running" {
			equal(t, epochs[r.Epoch], false)
			epochs[r.Epoch] = true
		}
	}
}

func TestARunThatIsRepeatedUnderANewLeaderIsOneCreate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	var refusals atomic.Int32
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "put" && strings.HasPrefix(op.Key, "heads/") {
			refusals.Add(1)
			return errCut
		}
		return apply()
	})
	run := background(func() error { return errOf(c.Run(c.ctx, specOf("a", "agent"), "", nil)) })
	c.eventually("the head is being written", func() bool { return refusals.Load() > 0 })
	c.kill("c1")
	c.store.SetFault(nil)
	c.start("c1")
	check(t, run())
	id, creates := c.inspect("a").Id, 0
	for r, err := range c.Feed(c.ctx, "", 0, true) {
		check(t, err)
		if equal(t, r.Id, id); r.Kind == "create" {
			creates++
		} else if r.Kind == "running" {
			break
		}
	}
	equal(t, creates, 1)
}

func TestTheFeedBlamesNoMoveOnARequestThatIsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	refused(t, errOf(c.Move(c.ctx, "a", "w9")), connect.CodeFailedPrecondition, "w9")
	c.nodes["w1"].shuttingDown.Store(true)
	c.kill("w1")
	c.addWorker(3)
	c.eventually("it has moved", func() bool {
		states, _ := c.states()
		a := c.inspect("a")
		return a.State == "running" && a.Node == "w2" && states["w3"] == "ready"
	})
	must(c.Move(c.ctx, "a", "w3"))(t)
	want := []string{"create", "", "move"}
	for r, err := range c.Feed(c.ctx, "", 0, true) {
		if check(t, err); r.Kind != "running" || r.Epoch != uint64(4-len(want)) {
			continue
		}
		equal(t, r.Cause, want[0])
		equal(t, r.By == feed.Itself, want[0] == "")
		if want = want[1:]; len(want) == 0 {
			return
		}
	}
}
