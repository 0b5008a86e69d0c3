package judge

import (
	"slices"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

const (
	// catchUp is how long a restored command may be silent before its reader is warned.
	catchUp = 15 * time.Second
	// exitCode ends every command.
	exitCode = 7
)

// repliesStand requires an actor with durable replies to commit before each, and to remember every write that it answered.
func (s *subject) repliesStand() {
	if !s.Kind.RepliesDurably() {
		return
	}
	for _, r := range s.Replies {
		before, _ := lastBefore(s.Heads, r.Start)
		if after, ok := firstAfter(s.Heads, r.End); ok {
			s.require(after.Generation > before.Generation, Answered, r.End, "it answered write %d with no commit since generation %d", r.Writes, before.Generation)
		}
	}
	answered := map[uint64]uint64{}
	for _, l := range s.lives {
		answered[l.Epoch] = l.last.Writes
	}
	s.survive(answered, Answered)
}

// claimsHold requires of a checkpoint from inside all that is required of one from outside.
func (s *subject) claimsHold() {
	saved := map[uint64]uint64{}
	for _, c := range s.Claims {
		saved[c.Epoch] = max(saved[c.Epoch], c.Writes)
		if h, ok := lastBefore(s.Heads, c.Start); ok {
			s.require(c.Generation > h.Generation, SelfSaved, c.End, "it was given generation %d, but %d was committed before it asked", c.Generation, h.Generation)
		}
		if h, ok := firstAfter(s.Heads, c.End); ok {
			s.require(h.Generation >= c.Generation, SelfSaved, h.End, "it was given generation %d, and the head then had %d", c.Generation, h.Generation)
		}
	}
	s.survive(saved, SelfSaved)
}

// requestsWake requires a sleeper to answer every request. Faults of the store or the controllers alone may only hold one up.
func (s *subject) requestsWake() {
	if s.Kind != history.Sleeper {
		return
	}
	for _, m := range s.Misses {
		before, ok := lastBefore(s.Replies, m.Start)
		if !ok { // The program is still being compiled.
			continue
		}
		near := history.Span{Start: min(before.Start, m.Start-lease), End: m.End}
		held := m.Abandoned && (s.limits.Stop == 0 || !s.calm(near))
		moved := len(s.handovers(s.Instances[before.Epoch].Node, near)) > 0
		s.require(s.struck(near, worker, gateway) || held || moved || s.mayEnd("", near), Sleeps, m.End, "request %d was lost: %s", m.Request, m.Why)
	}
}

// requestsArriveOnce requires that the program gets no request twice, and none that the gateway said it had not delivered.
func (s *subject) requestsArriveOnce() {
	if i := slices.IndexFunc(s.Replies, func(r history.Reply) bool { return r.Twice != 0 }); i >= 0 {
		s.require(false, Delivered, s.Replies[i].End, "request %d reached it twice", s.Replies[i].Twice)
	}
	s.Checked[Delivered] += len(s.Replies)
	for _, m := range s.Misses {
		if r, ok := firstAfter(s.Replies, m.End); ok && m.Undelivered {
			s.require(r.Took>>(r.Request-m.Request)&1 == 0, Delivered, m.End, "it took request %d, which got %s", m.Request, m.Why)
		}
	}
}

// logIsWhole requires the output of every write that stands, once and in order.
func (s *subject) logIsWhole() {
	if s.Log == nil {
		return
	}
	s.require(s.Log.Bad == "", Logged, s.Log.End, "in its log, line %d is followed by %s", s.Log.Lines, s.Log.Bad)
	// Output takes a moment to arrive, and a rollback may come at any time.
	if r, ok := lastBefore(s.Replies, s.Log.Start-transit); ok && s.Log.Bad == "" && s.Kind != history.Branching {
		s.require(s.Log.Lines >= r.Writes, Logged, s.Log.End, "its log ends at write %d of %d", s.Log.Lines, r.Writes)
	}
}

// outputIsWhole requires each byte of a command's output once, and its exit code. The output
// says that the command has run once, and that the last one to return was not undone.
func (s *subject) outputIsWhole() {
	for _, c := range s.Commands {
		if c.Err != "" {
			s.require(s.mayFail(c.Span) && !s.planned(c.Span), Output, c.End, "a command failed: %s", c.Err)
			continue
		}
		s.require(c.ExitCode == exitCode && c.Result == c.Want, Output, c.End, "a command gave %q and exit code %d", c.Result, c.ExitCode)
		warned := len(c.Gaps) > 0 && c.Length() > catchUp
		s.require(warned || len(c.Gaps) == 0 && c.Streamed == c.Result, Output, c.End, "a command's reader got %q, with the warnings %q", c.Streamed, c.Gaps)
	}
}
