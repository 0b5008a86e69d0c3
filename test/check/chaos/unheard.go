package chaos

import (
	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/record"
)

// In these stories a follower has taken a hot actor over, and runs it unheard while its cut trickles into the store.

// intoUnheard returns a while after the head has named the successor. Hasten gives that its speed back.
func intoUnheard(s *scene) (actor int, heir string, hasten func()) {
	actor, owner, follower := s.ahead()
	slowness := s.aside()
	slowness.throttle(follower)
	s.fail(s.anyEnd(), owner)
	if heir = s.heir(actor, owner); heir == "" {
		heir = s.other(owner)
	}
	s.wait(0, 2.5)
	return actor, heir, func() { s.join(slowness) }
}

// unheard returns a story that plays fault during such a run.
func unheard(fault func(s *scene, actor int, heir string)) func(*scene) {
	return func(s *scene) {
		actor, heir, hasten := intoUnheard(s)
		defer hasten()
		fault(s, actor, heir)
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
func outlastDeadline(s *scene, _ int, _ string) { s.wait(12, 16) }

// returnOwner lets the old owner finish whatever it was sending.
func returnOwner(s *scene, _ int, _ string) {
	s.mend()
	s.wait(1, 4)
}

func failSuccessor(s *scene, _ int, heir string) {
	if kind := s.pick("kill", "wipe", "pause", "hang", "isolate", "no-store", "no-replies", "crash"); kind == "no-store" {
		s.cut(heir, "both", "store")
	} else if kind == "no-replies" {
		s.cut(heir, "in", "store")
	} else if kind == "crash" {
		s.crash(heir, blockServer)
	} else {
		s.fail(kind, heir)
	}
	s.wait(0.3, 6)
}

func restartSuccessor(s *scene, _ int, heir string) {
	s.restart(heir)
	s.wait(1, 4)
}

func failStore(s *scene, _ int, _ string) {
	s.fail(s.pick("kill", "pause"), s.nodes(onStores)[s.IntN(3):]...)
	s.wait(1, 12)
}

func failLeader(s *scene, _ int, _ string) {
	s.failLeader()
	s.wait(1, 4)
}

// callSuccessor asks for something that must wait until the actor is heard.
func callSuccessor(s *scene, actor int, heir string) {
	calls := []func(){s.losslessCall(actor), func() { s.r.Confirm(s.ctx, actor, 1) }, func() {
		_ = s.r.Drain(s.ctx, heir, record.Patience) // The history has its outcome,
		_ = s.r.Uncordon(s.ctx, heir)               // and says if this is stuck.
	}}
	s.after = append(s.after, beside(calls[s.IntN(len(calls))]))
	s.wait(1, 4)
}
