package chaos

import (
	"cmp"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/record"
)

// In these stories a follower has taken a hot actor over, and runs it unheard while its cut trickles into the store.

// An unheardRun is one of an actor on its heir. Hasten gives the upload its speed back.
type unheardRun struct {
	actor  int
	heir   string
	hasten func()
}

// unheard returns a story that plays fault a while after the head has named the successor.
func unheard(fault func(*scene, unheardRun)) func(*scene) {
	return func(s *scene) {
		actor, owner, follower := s.ahead()
		slowness := s.aside()
		slowness.throttle(follower)
		s.fail(s.anyEnd(), owner)
		run := unheardRun{actor, cmp.Or(s.heir(actor, owner), follower), func() { s.join(slowness) }}
		defer run.hasten()
		s.wait(0, 2.5)
		fault(s, run)
	}
}

func exitUnheard(s *scene) {
	s.r.ExitUnheard(s.ctx, func(a *v1.Actor) {
		s.throttle(s.followerOf(a))
		s.fail("kill", a.GetNode())
		s.wait(3, 6)
		s.mend()
	})
}

// outlastDeadline keeps the upload slow for longer than the least time that it is given.
func outlastDeadline(s *scene, _ unheardRun) { s.wait(12, 16) }

// returnOwner lets the old owner finish whatever it was sending.
func returnOwner(s *scene, _ unheardRun) {
	s.mend()
	s.wait(1, 4)
}

func failSuccessor(s *scene, run unheardRun) {
	if kind := s.pick("kill", "wipe", "pause", "hang", "isolate", "no-store", "no-replies", "crash"); kind == "no-store" {
		s.cut(run.heir, "both", "store")
	} else if kind == "no-replies" {
		s.cut(run.heir, "in", "store")
	} else if kind == "crash" {
		s.crash(run.heir, blockServer)
	} else {
		s.fail(kind, run.heir)
	}
	s.wait(0.3, 6)
}

func restartSuccessor(s *scene, run unheardRun) {
	s.restart(run.heir)
	s.wait(1, 4)
}

func failStore(s *scene, run unheardRun) {
	s.fail(s.pick("kill", "pause"), s.nodes(onStores)[s.IntN(3):]...)
	run.hasten() // The deadline must then not come, however long the outage is.
	s.wait(3, 13)
}

func failLeader(s *scene, _ unheardRun) {
	s.failLeader()
	s.wait(1, 4)
}

// callSuccessor asks for something that must wait until the actor is heard.
func callSuccessor(s *scene, run unheardRun) {
	calls := []func(){s.losslessCall(run.actor), func() { s.r.Confirm(s.ctx, run.actor, 1) }, func() {
		_ = s.r.Drain(s.ctx, run.heir, record.Patience) // The history has its outcome,
		_ = s.r.Uncordon(s.ctx, run.heir)               // and says if this is stuck.
	}}
	s.after = append(s.after, beside(calls[s.IntN(len(calls))]))
	s.wait(1, 4)
}
