package judge

import (
	"fmt"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

const ms = time.Millisecond

// A script writes the history of one actor on a sound cluster, a step at a time.
type script struct {
	*history.History
	a                  *history.Actor
	in                 history.Instance
	writes, generation uint64
	saved              history.Instance // what the head holds, as Parent and Writes
}

func newScript() *script {
	s := &script{a: &history.Actor{Instances: map[uint64]history.Instance{}}}
	s.History = &history.History{Actors: map[string]*history.Actor{"a": s.a}, Roles: map[string]string{
		"w1": worker, "w2": worker, "s": store, "c": controller, "g": gateway, "e": egress,
	}}
	s.restore("w1")
	s.checkpoint()
	return s
}

func (s *script) span(d time.Duration) history.Span {
	s.Ended += d + ms
	return history.Span{Start: s.Ended - d, End: s.Ended}
}

// work answers a request and reaches the outside ten times a second.
func (s *script) work(d time.Duration) {
	for end := s.Ended + d; s.Ended < end; {
		s.writes++
		s.a.Replies = append(s.a.Replies, history.Reply{Span: s.span(100 * ms), Epoch: s.in.Epoch, Writes: s.writes, Gap: ms})
		s.a.Beats = append(s.a.Beats, history.Beat{At: s.Ended, Epoch: s.in.Epoch})
	}
}

func (s *script) checkpoint() {
	s.generation++
	s.saved = history.Instance{Parent: s.in.Epoch, Writes: s.writes}
	s.a.Acks = append(s.a.Acks, history.Ack{Span: s.span(ms), Generation: s.generation})
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: s.in.Epoch, Generation: s.generation, Node: s.in.Node})
	s.a.Commits = append(s.a.Commits, history.Commit{Generation: s.generation, Epoch: s.in.Epoch, Manifest: fmt.Sprint("manifest-", s.generation)})
}

func (s *script) restore(node string) {
	s.in = history.Instance{Epoch: s.in.Epoch + 1, Node: node, Generation: s.generation, Parent: s.saved.Parent, Writes: s.saved.Writes}
	s.a.Instances[s.in.Epoch], s.writes = s.in, s.in.Writes
	s.a.Views = append(s.a.Views, history.View{Span: s.span(ms), Epoch: s.in.Epoch, RestoredFrom: s.generation, Live: true})
	s.work(4 * time.Second)
}

// during notes a fault that lasts as long as f.
func (s *script) during(fault history.Fault, f func()) {
	fault.Start = s.span(ms).Start
	f()
	fault.End = s.Ended
	s.Faults = append(s.Faults, fault)
}

func (s *script) fail(kind, node string, d time.Duration, peers ...string) {
	s.during(history.Fault{Kind: kind, Node: node, Peers: peers}, func() { s.span(d) })
}

// failover loses the work since the last checkpoint.
func (s *script) failover() {
	s.work(time.Second)
	s.fail("kill", "w1", 5*time.Second)
	s.restore("w2")
}

// detour has the actor work on while w1 is cut off from the store, and then go on elsewhere.
func (s *script) detour(d time.Duration, before func()) {
	s.during(history.Fault{Kind: history.Isolate, Node: "w1", Peers: []string{store}}, func() { s.work(d) })
	before()
	s.restore("w2")
}

func (s *script) hand(verb string) {
	s.Handovers = append(s.Handovers, history.Handover{Span: s.span(ms), Verb: verb, Node: map[string]string{"drain": "w1", history.Rebalancing: "w1"}[verb]})
}

func (s *script) amend(change func(*history.Instance)) {
	change(&s.in)
	s.a.Instances[s.in.Epoch] = s.in
}

func (s *script) access(a history.Access) {
	a.Span = s.span(ms)
	s.Accesses = append(s.Accesses, a)
}

func (s *script) read(value string) { s.access(history.Access{Value: value, Outcome: history.Done}) }

func (s *script) swap(old, value string, outcome history.Outcome) {
	s.access(history.Access{Swap: true, Old: old, Value: value, Outcome: outcome})
}

// rollBack goes back to a mark, past an acknowledged checkpoint.
func (s *script) rollBack() {
	s.checkpoint()
	m, marked := &history.Mark{Generation: s.generation, Epoch: s.in.Epoch, Least: s.writes, Most: s.writes}, s.saved
	last(s.a.Commits).Manifest = "mark"
	s.work(time.Second)
	s.checkpoint()
	m.Passed, s.saved = s.generation, marked
	s.generation++
	s.a.Commits = append(s.a.Commits, history.Commit{Generation: s.generation, Epoch: m.Epoch, Manifest: "mark"})
	s.Handovers = append(s.Handovers, history.Handover{Span: s.span(ms), Verb: rollback, Actor: "a", Target: m})
}

func (s *script) repeat(got string) {
	s.a.Repeats = append(s.a.Repeats, history.Repeat{Span: s.span(ms), Verb: "move", Want: "a", Got: got})
}

func (s *script) fork(writes uint64) {
	s.a.Forks = append(s.a.Forks, history.Fork{Of: &history.Mark{Least: 3, Most: 4}, Looks: []history.Reply{{Writes: writes}}})
}

func (s *script) command(streamed, result string) {
	s.a.Commands = append(s.a.Commands, history.Command{Span: s.span(ms), Want: "abc", Streamed: streamed, Result: result, ExitCode: exitCode})
}

// refuseMove has a move find no worker, well after one was restarted.
func (s *script) refuseMove(restarted string) {
	s.fail(history.Restart, restarted, ms)
	s.work(3 * lease)
	s.hand("move")
	last(s.Handovers).Actor, last(s.Handovers).Err = "a", "no worker fits: w2 runs a release that is too old for it"
	s.Mended = append(s.Mended, s.Ended+ms)
}

func (s *script) blank() { s.a.Blanks = append(s.a.Blanks, s.span(ms)) }

func (s *script) errand(wrong, err string) {
	s.Errands = append(s.Errands, history.Errand{Span: s.span(ms), Kind: history.Downloads, Wrong: wrong, Err: err})
	s.Mended = append(s.Mended, s.span(ms).End)
}

func (s *script) claim() {
	span := s.span(ms)
	s.checkpoint()
	s.a.Acks = s.a.Acks[:len(s.a.Acks)-1]
	s.a.Claims = append(s.a.Claims, history.Claim{Span: span, Epoch: s.in.Epoch, Generation: s.generation, Writes: s.writes})
}

// dieIn has the worker die during a call that succeeds.
func (s *script) dieIn(verb string) {
	s.work(ms)
	s.hand(verb)
	s.fail("kill", "w1", time.Second)
	last(s.Handovers).End = s.Ended
	s.restore("w2")
}

// dieAfterMove asks for a move that leaves the actor where it is. Then its worker dies, with work unsaved.
func (s *script) dieAfterMove(to string, meanwhile func()) {
	s.work(ms)
	s.hand("move")
	last(s.Handovers).To = to
	meanwhile()
	s.fail("kill", "w1", time.Second)
	s.restore("w2")
}

// dieAfterRepeat repeats a move whose id the controllers may have lost. Then the worker dies, with work unsaved.
func (s *script) dieAfterRepeat(got string) {
	s.fail(history.OldDisk, "c", ms)
	s.repeat(got)
	s.failover()
}

func (s *script) abort(why string) { last(s.Handovers).Err, last(s.Handovers).Aborted = why, true }

// wakeAndDie sends a request during a suspension that loses so many writes. The next instance answers it, and dies unsaved.
func (s *script) wakeAndDie(lost uint64) {
	s.checkpoint()
	s.a.Acks, s.saved.Writes = nil, s.saved.Writes-lost
	sent := s.span(ms).Start
	s.hand("suspend")
	s.restore("w1")
	s.a.Replies, s.a.Beats = s.a.Replies[:len(s.a.Replies)-39], nil
	last(s.a.Replies).Start, s.Ended = sent, last(s.a.Replies).End+8*ms
	s.fail("kill", "w1", time.Second)
	s.restore("w2")
}

func (s *script) failAtTarget() {
	s.checkpoint()
	s.during(history.Fault{Kind: "full", Node: "w2"}, func() { s.hand("move") })
	last(s.Handovers).Err = "w2 could not take it"
}

func (s *script) showAge(age time.Duration) {
	v := *last(s.a.Views)
	v.Span, v.Age = s.span(ms), &age
	s.a.Views = append(s.a.Views, v)
}

// restInRollback has a checkpoint return the generation in which a rollback has stopped the actor, and calls meanwhile.
func (s *script) restInRollback(meanwhile func()) {
	s.rollBack()
	resting := last(s.Handovers).Target.Passed
	s.a.Acks = append(s.a.Acks, history.Ack{Span: s.span(ms), Generation: resting})
	meanwhile()
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: 1, Generation: resting, Suspended: true})
	last(s.Handovers).End = s.Ended
	s.span(ms)
	s.restore("w1")
}

// restUnheard acknowledges generation 1 after a suspension. The next instance commits and is moved before it has answered.
func (s *script) restUnheard(shown bool) {
	s.hand("suspend")
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: 1, Generation: 1, Suspended: shown})
	s.a.Acks = append(s.a.Acks, history.Ack{Span: s.span(ms), Generation: 1, Epoch: 1})
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: 2, Generation: 1, Node: "w1"})
	s.in.Epoch++
	s.checkpoint()
	s.saved.Parent = 1
	s.hand("move")
	s.restore("w2")
}

// wakeUnsaved has a sleeper that has woken and answered acknowledge the generation of its sleep. Its successor never answers.
func (s *script) wakeUnsaved() {
	s.a.Kind = history.Sleeper
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(history.IdleAfter), Epoch: 1, Generation: 1, Suspended: true})
	s.restore("w1")
	s.a.Acks = append(s.a.Acks, history.Ack{Span: s.span(ms), Generation: 1, Epoch: 2})
	s.fail("kill", "w1", ms)
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: 3, Generation: 1, Node: "w2"})
}

// restThroughout suspends the actor, calls meanwhile, and has a checkpoint return the generation of the suspension.
// The next instance is moved before it has answered.
func (s *script) restThroughout(meanwhile func()) {
	resting := s.generation
	s.hand("suspend")
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: s.in.Epoch, Generation: resting, Suspended: true})
	meanwhile()
	s.a.Acks = append(s.a.Acks, history.Ack{Span: s.span(ms), Generation: resting})
	again := *last(s.a.Heads)
	again.Span, again.Generation = s.span(ms), s.generation
	s.a.Heads = append(s.a.Heads, again)
	s.in.Epoch++
	s.hand("move")
	s.checkpoint()
	s.restore("w2")
}

// moveTwice has two instances end during one move, after their first worker has lacked the store for so long.
func (s *script) moveTwice(starved time.Duration, unhealthy string) {
	s.during(history.Fault{Kind: history.Isolate, Node: "w1", Peers: []string{store}}, func() { s.work(starved) })
	s.Unhealthy = map[string][]history.Span{unhealthy: {s.span(ms)}}
	s.hand("move")
	for _, node := range []string{"w2", "w3"} {
		s.checkpoint()
		last(s.Handovers).End = s.Ended
		s.restore(node)
	}
}

// beginOn makes the actor one that was moved from a node before its first answer.
func (s *script) beginOn(node string) {
	s.checkpoint()
	for i := range s.a.Heads {
		s.a.Heads[i].Node = node
	}
	delete(s.a.Instances, 1)
	s.a.Replies, s.a.Beats = nil, nil
	s.hand("move")
	s.restore("w1")
}

// renumber commits the generation that is so many before the newest again, much higher, in a later epoch and during a fault.
func (s *script) renumber(kind string, back int) {
	s.checkpoint()
	c := s.a.Commits[len(s.a.Commits)-1-back]
	c.Generation += 32_000 * skipped
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: s.in.Epoch + 1, Generation: s.generation})
	s.fail(kind, "s", ms)
	s.a.Commits = append(s.a.Commits, c)
	s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: s.in.Epoch + skipped, Generation: c.Generation})
}

// stream notes a connection that lasts as long as f.
func (s *script) stream(c history.Stream, f func()) {
	c.Start = s.span(ms).Start
	f()
	c.End = s.Ended
	s.a.Streams = append(s.a.Streams, c)
}

func (s *script) drainAndDie(ended ...string) {
	s.checkpoint()
	s.hand("drain")
	last(s.Handovers).Ended = ended
	s.fail("wipe", "w1", ms)
	s.restore("w2")
}

func (s *script) carry() { last(s.a.Beats).Epoch, last(s.a.Beats).Carried = 1, true }

// carryOn has an old line arrive on the first connection, and then a new one on the given connection.
func (s *script) carryOn(stream time.Duration) {
	next := *last(s.a.Beats)
	s.carry()
	last(s.a.Beats).Stream, next.Stream, next.Carried = 1, stream, true
	s.a.Beats = append(s.a.Beats, next)
}

// carryOnFrom is carryOn on one connection, whose new line says how many the restored program had sent.
func (s *script) carryOnFrom(sent int) {
	s.carryOn(1)
	b := last(s.a.Beats)
	b.Line, b.Noticed, b.From = 1, b.Epoch, sent
}

// abortLate has a move report a loss, long after the death of w1.
func (s *script) abortLate(meanwhile func(), why string) {
	s.fail("kill", "w1", ms)
	meanwhile()
	s.hand("move")
	s.abort(why)
	last(s.Handovers).Actor = "a"
	s.restore("w2")
	s.Mended = append(s.Mended, s.Ended)
}

// showLoss has inspect name a loss after a failover.
func (s *script) showLoss(loss *history.Loss) {
	s.failover()
	v := *last(s.a.Views)
	v.Span, v.Loss = s.span(ms), loss
	s.a.Views = append(s.a.Views, v)
}

// loseAgain has a second loss come before the first inspect after a failover has answered.
func (s *script) loseAgain(loss history.Loss, strike func()) {
	s.failover()
	strike()
	s.a.Views = append(s.a.Views, history.View{Span: s.span(ms), State: "starting", Epoch: s.in.Epoch, Loss: &loss})
}

func (s *script) saveAndDie() { s.checkpoint(); s.fail("kill", "w2", ms) }

// dateLoss has a failover undo 5 s of work, and tell is given an instant so far from its cut.
func (s *script) dateLoss(off time.Duration, tell func(cut time.Time)) {
	s.Began = time.Unix(1e9, 0)
	cut := s.Began.Add(s.Ended + off)
	s.work(4 * time.Second)
	s.failover()
	tell(cut)
}

func (s *script) inInspect(cut time.Time) {
	last(s.a.Views).Loss = &history.Loss{Node: "w1", Generation: 1, Cut: cut}
}

func (s *script) inError(cut time.Time) {
	s.hand("move")
	s.abort("a lost its instance on w1 and was rolled back to generation 1, which undoes all that it did after " + cut.UTC().Format(time.RFC3339))
}

// list has entry 0 deleted, entry 1 put, and the put of entry 2 unanswered, and then lists.
func (s *script) list(entries ...int) {
	done := func() history.Change { at := s.span(ms); return history.Change{Began: at.Start, Done: at.End} }
	s.Entries = []history.Entry{{Put: done(), Delete: done()}, {Put: done()}, {Put: history.Change{Began: s.Ended}, Delete: done()}}
	s.Listings = append(s.Listings, history.Listing{Span: s.span(ms), Entries: entries})
}

// standBy has a bystander's errand end as given, during a fault on its worker.
func (s *script) standBy(kind string, e history.Errand) {
	s.during(history.Fault{Kind: kind, Node: "w1"}, func() { e.Span, e.Kind = s.span(ms), history.Bystander })
	s.Errands, s.Mended = append(s.Errands, e), append(s.Mended, s.span(ms).End)
}

func (s *script) shorten() { s.work(ms); last(s.a.Replies).Shortened++ }

func last[T any](list []T) *T { return &list[len(list)-1] }
