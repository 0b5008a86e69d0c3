package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

// hear notes a word of the next epoch, and a read of the head, which has that epoch.
func (s *script) hear(generation uint64) {
	s.a.Words = append(s.a.Words, history.Word{At: s.span(ms).End, Channel: history.ByLookUp, Epoch: s.in.Epoch + 1, Generation: generation})
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: s.in.Epoch + 1, Generation: s.generation, Node: "w2"})
}

// failFirstSend has the first look-up after a failover fail, in which meanwhile has been played.
func (s *script) failFirstSend(meanwhile func()) {
	s.fail("kill", "w1", time.Second)
	meanwhile()
	s.hear(s.generation)
	last(s.a.Words).Failed = true
	s.restore("w2")
}

// view has inspect give the ages of the cuts in the store and on the follower.
func (s *script) view(age, followerAge time.Duration) {
	s.a.Bursty = true
	s.a.Views = append(s.a.Views, history.View{Span: s.span(ms), Epoch: s.in.Epoch, RestoredFrom: s.in.Generation, Live: true, Age: &age, FollowerAge: &followerAge})
}

// loseFollowersCut has the owner die after meanwhile, and the actor go on from its last generation.
func (s *script) loseFollowersCut(meanwhile func()) {
	s.work(3 * time.Second)
	s.view(time.Hour, time.Second)
	meanwhile()
	s.failover()
}

// lagThrough has the newest cut be old at the end of a long fault.
func (s *script) lagThrough(kind, node string) {
	s.during(history.Fault{Kind: kind, Node: node}, func() { s.work(20 * time.Second); s.view(time.Hour, 19*time.Second) })
}

func (s *script) confirm(meanwhile func()) {
	s.work(time.Second)
	start := s.span(ms).Start
	meanwhile()
	s.a.Confirmations = append(s.a.Confirmations, history.Confirmation{Span: history.Span{Start: start, End: s.span(ms).End}})
}

func TestRulesOfFollowersAndUnheardInstances(t *testing.T) {
	slowUpload := func(s *script, d time.Duration) func() {
		return func() { s.during(history.Fault{Kind: history.Isolate, Node: "w2", Slow: true}, func() { s.work(d) }) }
	}
	for _, c := range []struct {
		name, rule string
		broken     bool
		play       func(*script)
	}{
		{"heard after the commit", "noneIsHeardEarly", false, func(s *script) { s.generation++; s.hear(s.generation); s.restore("w2") }},
		{"heard before it", "noneIsHeardEarly", true, func(s *script) { s.hear(s.generation + 1); s.generation++; s.restore("w2") }},
		{"heard and then discarded", "noneIsHeardEarly", true, func(s *script) { s.hear(s.generation + 1); s.a.Heads = nil; s.restore("w2") }},

		{"a first send fails", "firstSendsWait", true, func(s *script) { s.failFirstSend(func() {}) }},
		{"on a worker without the store", "firstSendsWait", true, func(s *script) { s.failFirstSend(func() { s.fail(history.Isolate, "w2", ms, store) }) }},
		{"on one that is cut off", "firstSendsWait", false, func(s *script) { s.failFirstSend(func() { s.fail(history.Isolate, "w2", ms) }) }},

		{"confirmed work stands", "confirmedWorkSurvives", false, func(s *script) { s.confirm(s.checkpoint); s.failover() }},
		{"it is lost", "confirmedWorkSurvives", true, func(s *script) { s.confirm(func() {}); s.failover() }},
		{"the call met a failover", "confirmedWorkSurvives", false, func(s *script) { s.confirm(s.failover) }},

		{"a follower's cut is lost", "followersCutsStand", true, func(s *script) { s.loseFollowersCut(func() {}) }},
		{"after a restart of the owner", "followersCutsStand", true, func(s *script) { s.loseFollowersCut(func() { s.fail(history.Restart, "w1", ms) }) }},
		{"after an outage", "followersCutsStand", true, func(s *script) { s.loseFollowersCut(func() { s.fail("kill", "s", time.Minute) }) }},
		{"with an upload that is briefly slow", "followersCutsStand", true, func(s *script) { s.loseFollowersCut(slowUpload(s, 5*time.Second)) }},
		{"with one that is slow past the deadline", "followersCutsStand", false, func(s *script) { s.loseFollowersCut(slowUpload(s, 11*time.Second)) }},
		{"with the follower", "followersCutsStand", false, func(s *script) { s.loseFollowersCut(func() { s.fail("kill", "w2", ms) }) }},
		{"as it was damaged", "followersCutsStand", false, func(s *script) { s.loseFollowersCut(func() { s.fail(history.Spoil, "w2", ms) }) }},

		{"cuts go on", "cutsGoOn", false, func(s *script) { s.work(20 * time.Second); s.view(time.Hour, time.Second) }},
		{"they stop in an outage", "cutsGoOn", true, func(s *script) { s.lagThrough("kill", "s") }},
		{"they stop with the follower", "cutsGoOn", true, func(s *script) { s.lagThrough("kill", "w2") }},
		{"they stop while the owner is cut off", "cutsGoOn", false, func(s *script) { s.lagThrough(history.Isolate, "w1") }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScript()
			c.play(s)
			found := Judge(s.History, Promised).Violations
			if slices.ContainsFunc(found, func(v Violation) bool { return v.Rule == c.rule }) != c.broken {
				t.Errorf("%s is broken: want %v, got %v", c.rule, c.broken, found)
			}
		})
	}
}
