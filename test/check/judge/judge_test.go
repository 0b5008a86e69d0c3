package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/test/check/history"
)

func TestVerdicts(t *testing.T) {
	const kept Promise = 0
	reset := history.Stream{Outbound: true, Err: "reset"}
	stalled := history.Stream{Err: "timeout", Silent: true}
	outage := func(s *script, node string, f func()) { s.during(history.Fault{Kind: "kill", Node: node}, f) }
	for _, c := range []struct {
		name   string
		broken Promise
		play   func(*script)
	}{
		{"a failover", kept, (*script).failover},
		{"the head lacks an acknowledged generation", Durable, func(s *script) { s.a.Heads[0].Generation = 0 }},
		{"it loses one later", Durable, func(s *script) { s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: 1}) }},
		{"an older generation is restored", Durable, func(s *script) { s.generation--; s.failover() }},
		{"the same, seen without the store", Durable, func(s *script) { s.a.Heads, s.a.Commits = nil, nil; s.generation--; s.failover() }},
		{"a saved write is forgotten", Durable, func(s *script) { s.saved.Writes--; s.failover() }},
		{"the program starts afresh", Durable, func(s *script) { s.saved = history.Instance{}; s.failover() }},
		{"fsck finds damage", Durable, func(s *script) { s.a.Damage = []string{"generation 1"} }},

		{"the program complains", Whole, func(s *script) { s.failover(); last(s.a.Replies).Bad = "torn" }},

		{"an old generation is acknowledged", OneCommitter, func(s *script) { s.a.Acks = append(s.a.Acks, history.Ack{Span: s.span(ms), Generation: 1}) }},
		{"the same while suspended", kept, func(s *script) {
			s.hand("suspend")
			s.a.Acks = append(s.a.Acks, history.Ack{Span: s.span(ms), Generation: 1})
			s.restore("w1")
		}},
		{"the same if the next instance never answers", kept, func(s *script) { s.restUnheard(true) }},
		{"that with no head to show the rest", OneCommitter, func(s *script) { s.restUnheard(false) }},
		{"the same if no head shows that instance either", kept, func(s *script) { s.restThroughout(func() {}) }},
		{"nor had the last answered", kept, func(s *script) { s.restThroughout(func() { s.a.Replies, s.a.Beats = nil, nil; clear(s.a.Instances) }) }},
		{"nor had the suspension reached the head", OneCommitter, func(s *script) { s.restThroughout(func() { last(s.a.Heads).Suspended = false }) }},
		{"nor had anyone asked for it", OneCommitter, func(s *script) { s.restThroughout(func() { s.Handovers = nil }) }},
		{"the same though the head has gone on", OneCommitter, func(s *script) { s.restThroughout(func() { s.generation++ }) }},
		{"the same after it has woken and answered", OneCommitter, (*script).wakeUnsaved},
		{"the same while a rollback has it stopped", kept, func(s *script) { s.restInRollback(func() {}) }},
		{"the same while it still answers", OneCommitter, func(s *script) { s.restInRollback(func() { s.work(ms) }) }},
		{"the same after the rollback", OneCommitter, func(s *script) {
			s.restInRollback(func() {})
			last(s.a.Acks).Span = history.Span{Start: last(s.Handovers).End + 1, End: last(s.Handovers).End + 2}
			s.a.Heads = s.a.Heads[:len(s.a.Heads)-1]
			last(s.a.Heads).Suspended = true
		}},
		{"a checkpoint names an old epoch", OneCommitter, func(s *script) { s.failover(); s.checkpoint(); last(s.a.Acks).Epoch = 1; s.work(ms) }},
		{"a recovery renumbers the newest generation", kept, func(s *script) { s.renumber(history.Recover, 0) }},
		{"it brings back an older one", OneCommitter, func(s *script) { s.renumber(history.Recover, 1) }},
		{"the same without a recovery", OneCommitter, func(s *script) { s.renumber(history.Wipe, 0) }},
		{"the same long after one", OneCommitter, func(s *script) { s.fail(history.Recover, "s", ms); s.checkpoint(); s.renumber(history.Wipe, 0) }},
		{"a head goes back", OneCommitter, func(s *script) { s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: 1}) }},
		{"a generation is used twice", OneCommitter, func(s *script) {
			s.a.Commits = append(s.a.Commits, history.Commit{Generation: 1, Epoch: 1, Manifest: "x"})
		}},
		{"a fenced owner commits", OneCommitter, func(s *script) {
			s.failover()
			s.checkpoint()
			s.a.Commits = append(s.a.Commits, history.Commit{Generation: 3, Epoch: 1})
		}},
		{"an epoch has two nodes", OneCommitter, func(s *script) { s.amend(func(in *history.Instance) { in.Node = "w2" }) }},
		{"an epoch runs twice", OneCommitter, func(s *script) { s.writes--; s.work(ms) }},

		{"a long pause", ShortPauses, func(s *script) { s.work(ms); last(s.a.Replies).Gap = 100 * ms }},

		{"a slow failover", Back, func(s *script) { s.fail("kill", "w1", 61*time.Second); s.restore("w2") }},
		{"the same while the store is away", kept, func(s *script) {
			outage(s, "w1", func() { s.fail("kill", "s", 61*time.Second); s.restore("w2") })
		}},
		{"a store that is short of room takes checkpoints", kept, func(s *script) {
			s.during(history.Fault{Kind: history.ShortOfRoom, Node: "s"}, func() { s.work(50 * time.Second); s.checkpoint(); s.work(50 * time.Second) })
			s.checkpoint()
		}},
		{"it takes none for a minute", Back, func(s *script) {
			s.during(history.Fault{Kind: history.ShortOfRoom, Node: "s"}, func() { s.work(61 * time.Second); s.checkpoint() })
		}},
		{"it never returns", Back, func(s *script) { s.span(61 * time.Second) }},
		{"the recorder gave up", Back, func(s *script) { s.Stuck = []string{"a"} }},
		{"inspect names another origin", Back, func(s *script) { s.failover(); last(s.a.Views).RestoredFrom++ }},
		{"its URL is denied", Back, func(s *script) { s.a.Denials = append(s.a.Denials, s.span(ms)) }},

		{"an old datagram is a little late", kept, func(s *script) {
			s.failover()
			i := slices.IndexFunc(s.a.Beats, func(b history.Beat) bool { return b.Epoch == 2 })
			s.a.Beats[i+1].Epoch = 1
		}},
		{"an old datagram was sent after the new", Fenced, func(s *script) {
			s.failover()
			i := slices.IndexFunc(s.a.Beats, func(b history.Beat) bool { return b.Epoch == 2 })
			s.a.Beats[i+1].Epoch, s.a.Beats[i+1].After = 1, s.a.Beats[i].At
		}},
		{"an old datagram is very late", Fenced, func(s *script) { s.failover(); last(s.a.Beats).Epoch = 1 }},
		{"an old instance answers", Fenced, func(s *script) { s.failover(); last(s.a.Replies).Epoch = 1 }},

		{"a move", kept, func(s *script) { s.hand("move"); s.restore("w2") }},
		{"a move loses a write", Lossless, func(s *script) { s.work(ms); s.hand("move"); s.restore("w2") }},
		{"a death after a drain loses one", Lossless, func(s *script) { s.work(ms); s.hand("drain"); s.fail("kill", "w1", ms); s.restore("w2") }},
		{"a failover before a drain does", kept, func(s *script) { s.work(ms); s.fail("kill", "w1", lease); s.hand("drain"); s.restore("w2") }},
		{"a drain succeeds though its worker dies", Lossless, func(s *script) { s.dieIn("drain") }},
		{"a move does", Lossless, func(s *script) { s.dieIn("move") }},
		{"a suspension does", Lossless, func(s *script) { s.dieIn("suspend") }},
		{"a death follows a move to the actor's own worker", kept, func(s *script) { s.dieAfterMove("w1", func() { s.work(ms) }) }},
		{"it follows at once", kept, func(s *script) { s.dieAfterMove("w1", func() {}) }},
		{"it follows a move to another", Lossless, func(s *script) { s.dieAfterMove("w2", func() { s.work(ms) }) }},
		{"it follows a move to any", Lossless, func(s *script) { s.dieAfterMove("", func() { s.work(ms) }) }},
		{"a move to its own worker succeeds though that dies", Lossless, func(s *script) { s.dieIn("move"); last(s.Handovers).To = "w1" }},
		{"such a move may have replaced the instance", Lossless, func(s *script) { s.dieAfterMove("w1", func() { s.in.Epoch++ }) }},
		{"it replaces the instance and loses a write", Lossless, func(s *script) {
			s.work(ms)
			s.hand("move")
			last(s.Handovers).To = "w1"
			s.restore("w1")
		}},
		{"a death follows a repeated move that got its first answer", kept, func(s *script) { s.dieAfterRepeat("a") }},
		{"it follows one that was carried out anew", Lossless, func(s *script) { s.dieAfterRepeat("b") }},
		{"a drain names the loss", kept, func(s *script) { s.dieIn("drain"); s.abort("a lost its instance on w1") }},
		{"it names only another", Lossless, func(s *script) { s.dieIn("drain"); s.abort("b lost its instance") }},
		{"a move succeeds through a failover that was under way", Lossless, func(s *script) {
			s.work(ms)
			s.fail("kill", "w1", ms)
			s.hand("move")
			s.span(time.Second)
			s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: 1, Generation: 1, Node: "w1"})
			last(s.Handovers).End = s.Ended
			s.restore("w2")
		}},
		{"a checkpoint succeeds through a failover", Durable, func(s *script) {
			s.work(ms)
			asked := s.span(ms).Start
			s.fail("kill", "w1", time.Second)
			s.restore("w2")
			s.checkpoint()
			last(s.a.Acks).Start = asked
		}},
		{"a request outlasts a suspension and wakes it, and then its worker dies", kept, func(s *script) { s.wakeAndDie(0) }},
		{"the same, if the suspension did lose a write", Lossless, func(s *script) { s.wakeAndDie(1) }},
		{"a move fails at its target", kept, func(s *script) { s.failAtTarget(); s.work(ms) }},
		{"the actor does not run on", Lossless, func(s *script) { s.failAtTarget(); s.restore("w1") }},
		{"an attempt before the ids were lost has moved it", kept, func(s *script) {
			s.during(history.Fault{Kind: history.Wipe, Node: "c"}, s.failAtTarget)
			last(s.Handovers).Start = last(s.Faults).Start - 1
			s.restore("w2")
		}},
		{"that one lost a write", Lossless, func(s *script) {
			s.during(history.Fault{Kind: history.Wipe, Node: "c"}, s.failAtTarget)
			last(s.Handovers).Start = last(s.Faults).Start - 1
			s.work(ms)
			s.restore("w2")
		}},
		{"the source is lost with the target", Lossless, func(s *script) { s.failAtTarget(); s.abort("a lost its instance on w1"); s.restore("w1") }},
		{"a move fails for no reason", Restorable, func(s *script) {
			s.hand("move")
			last(s.Handovers).Actor, last(s.Handovers).Err = "a", "no"
			s.Mended = append(s.Mended, s.Ended+ms)
		}},
		{"a move fails after its source's restart", Restorable, func(s *script) { s.refuseMove("w1") }},
		{"one fails after another worker's", Restorable, func(s *script) { s.refuseMove("w2") }},
		{"it reports a slow failover that was still under way", kept, func(s *script) {
			s.abortLate(func() { s.span(2 * lease) }, "a lost its instance on w1")
		}},
		{"it reports one that was long over", Restorable, func(s *script) {
			s.abortLate(func() { s.restore("w1"); s.work(lease) }, "a lost its instance on w1")
		}},
		{"it reports another actor's", Restorable, func(s *script) {
			s.abortLate(func() { s.span(2 * lease) }, "b lost its instance on w1")
		}},
		{"a move succeeds though its worker restarts while memory loads", Lossless, func(s *script) {
			s.a.Kind = history.Huge
			s.hand("move")
			s.restore("w2")
			s.Handovers = nil
			s.hand("move")
			s.fail(history.Restart, "w2", ms)
			last(s.Handovers).End = s.Ended
			s.restore("w1")
		}},
		{"a forced drain names a loss", kept, func(s *script) {
			s.work(ms)
			s.hand("drain")
			s.abort("a lost its instance on w1")
			last(s.Handovers).Force = true
			s.restore("w2")
		}},
		{"it hides one", Lossless, func(s *script) { s.work(ms); s.hand("drain"); last(s.Handovers).Force = true; s.restore("w2") }},
		{"inspect shows a loss", kept, func(s *script) { s.showLoss(&history.Loss{Node: "w1", Generation: 1}) }},
		{"it does not", Shown, func(s *script) { s.showLoss(nil) }},
		{"it shows the next loss", kept, func(s *script) { s.loseAgain(history.Loss{Node: "w2", Generation: 2}, s.saveAndDie) }},
		{"that has no cause", Shown, func(s *script) { s.loseAgain(history.Loss{Node: "w2", Generation: 2}, s.checkpoint) }},
		{"that names another worker", Shown, func(s *script) { s.loseAgain(history.Loss{Node: "w1", Generation: 2}, s.saveAndDie) }},
		{"that names a generation which never was", Shown, func(s *script) { s.loseAgain(history.Loss{Node: "w2", Generation: 3}, s.saveAndDie) }},
		{"that names an earlier epoch's generation", Shown, func(s *script) {
			s.checkpoint()
			s.hand("drain")
			s.restore("w1")
			s.loseAgain(history.Loss{Node: "w2", Generation: 1}, s.saveAndDie)
		}},
		{"that instance runs on", Shown, func(s *script) {
			s.loseAgain(history.Loss{Node: "w2", Generation: 2}, s.saveAndDie)
			s.work(ms)
		}},
		{"it can ask nobody, and says that nothing was lost", Shown, func(s *script) {
			s.during(history.Fault{Kind: history.Isolate, Node: "c"}, func() { s.showLoss(nil); last(s.a.Views).Live = false })
		}},
		{"it says nothing although the store is there", Shown, func(s *script) { s.showLoss(nil); last(s.a.Views).Live = false }},
		{"it does not know while a store is away", kept, func(s *script) { s.during(history.Fault{Kind: "kill", Node: "s"}, s.blank) }},
		{"it does not know for no reason", Shown, (*script).blank},
		{"a planned restart costs a write", Unharmed, func(s *script) { s.fail(history.Terminate, "w1", lease); s.restore("w2") }},
		{"a quick restart does, while a store is dead", Unharmed, func(s *script) {
			s.during(history.Fault{Kind: "kill", Node: "s"}, func() { s.fail(history.Restart, "w1", ms) })
			s.restore("w2")
		}},
		{"a planned restart fails a command", Output, func(s *script) {
			s.during(history.Fault{Kind: history.Terminate, Node: "c"}, func() { s.command("", ""); last(s.a.Commands).Err = "gone" })
		}},
		{"one of the gateway breaks a connection", Connected, func(s *script) {
			s.stream(history.Stream{Err: "reset"}, func() { s.fail(history.Terminate, "g", ms) })
		}},
		{"an errand fails in a fault", kept, func(s *script) { s.during(history.Fault{Kind: "kill", Node: "g"}, func() { s.errand("", "reset") }) }},
		{"it fails in a calm", Output, func(s *script) { s.errand("", "reset") }},
		{"it goes wrong in a fault", Output, func(s *script) { s.during(history.Fault{Kind: "kill", Node: "g"}, func() { s.errand("short", "") }) }},
		{"a bystander fails beside a neighbour", Isolated, func(s *script) { s.standBy(history.Neighbour, history.Errand{Err: "no"}) }},
		{"it is held up there", Isolated, func(s *script) { s.standBy(history.Neighbour, history.Errand{Late: "long"}) }},
		{"it fails and is held up by a pause", kept, func(s *script) { s.standBy(history.Pause, history.Errand{Err: "no", Late: "long"}) }},
		{"inspect dates a loss", kept, func(s *script) { s.dateLoss(0, s.inInspect) }},
		{"it hides some of it", Shown, func(s *script) { s.dateLoss(3*time.Second, s.inInspect) }},
		{"it tells of too much", Shown, func(s *script) { s.dateLoss(-3*time.Second, s.inInspect) }},
		{"an error dates a loss", kept, func(s *script) { s.dateLoss(0, s.inError) }},
		{"that hides some of it", Shown, func(s *script) { s.dateLoss(3*time.Second, s.inError) }},
		{"a listing", kept, func(s *script) { s.list(1) }},
		{"it has a key whose put landed late", kept, func(s *script) { s.list(1, 2) }},
		{"it lacks a key", Listed, func(s *script) { s.list() }},
		{"it lacks one whose deletion has begun", kept, func(s *script) { s.list(); s.Entries[1].Delete.Began = s.Ended - 1 }},
		{"it has a deleted key", Listed, func(s *script) { s.list(0, 1) }},
		{"it has one twice", Listed, func(s *script) { s.list(1, 1) }},
		{"it has one that nobody put", Listed, func(s *script) { s.list(1, 3) }},
		{"a labelled generation is gone", Durable, func(s *script) { s.a.Listed, s.a.Pinned = true, 1 }},
		{"a log", kept, func(s *script) { s.a.Log = &history.Log{Span: s.span(ms), Lines: s.writes} }},
		{"it ends early", Logged, func(s *script) { s.a.Log = &history.Log{Span: s.span(ms), Lines: 3} }},
		{"it repeats a line", Logged, func(s *script) { s.a.Log = &history.Log{Span: s.span(ms), Lines: s.writes, Bad: "1"} }},
		{"an image in use is removed", Restorable, func(s *script) { s.ImageRemovals = append(s.ImageRemovals, s.span(ms)) }},
		{"a neighbour costs a write", Isolated, func(s *script) { s.work(ms); s.fail(history.Neighbour, "w1", lease); s.restore("w2") }},
		{"the age of a cut", kept, func(s *script) { s.showAge(5 * time.Second); s.failover() }},
		{"one that is too young", Fresh, func(s *script) { s.work(time.Second); s.showAge(0); s.failover() }},
		{"an instance outlives its drain", Lossless, func(s *script) { s.hand("drain"); s.work(ms) }},

		{"a failover without cause", Unharmed, func(s *script) { s.restore("w2") }},
		{"a failover after a blip", Unharmed, func(s *script) { s.fail(history.Isolate, "w1", 900*ms); s.restore("w2") }},
		{"a failover after a partition", kept, func(s *script) { s.fail(history.Isolate, "w1", lease); s.restore("w2") }},
		{"the same, from the store alone", Unharmed, func(s *script) { s.fail(history.Isolate, "w1", lease, store); s.restore("w2") }},
		{"it works through an outage", kept, func(s *script) { outage(s, "s", func() { s.work(10 * time.Second) }) }},
		{"it is silent in an outage", Unharmed, func(s *script) { s.fail("kill", "c", 10*time.Second); s.work(ms) }},
		{"the same after a move", Unharmed, func(s *script) {
			outage(s, "c", func() { s.hand("move"); s.span(10 * time.Second) })
			s.restore("w2")
		}},
		{"a move's swap waits for the store", kept, func(s *script) {
			outage(s, "s", func() { s.hand("move"); s.span(10 * time.Second) })
			s.restore("w2")
		}},
		{"a move that began without the store does", Unharmed, func(s *script) {
			outage(s, "s", func() { s.span(2 * time.Second); s.hand("move"); s.span(10 * time.Second) })
			s.restore("w2")
		}},
		{"a blip fails over while a clock is wrong", Unharmed, func(s *script) {
			s.during(history.Fault{Kind: history.Clock, Node: "c"}, func() { s.fail(history.Isolate, "w1", 900*ms) })
			s.restore("w2")
		}},
		{"the same before the other role is back", kept, func(s *script) {
			s.fail("wipe", "s", ms)
			s.work(time.Second)
			s.fail("kill", "c", 10*time.Second)
		}},
		{"the same once it is", Unharmed, func(s *script) {
			s.fail("wipe", "s", ms)
			s.work(time.Second)
			s.Mended = append(s.Mended, s.Ended)
			s.fail("kill", "c", 10*time.Second)
		}},
		{"it stands still in an outage", Unharmed, func(s *script) { outage(s, "s", func() { s.work(ms); last(s.a.Replies).Gap = 3 * time.Second }) }},

		{"a write without a reply lands late", kept, func(s *script) { s.swap("", "a", history.Unknown); s.read(""); s.read("a") }},
		{"a stale read", Linearizable, func(s *script) { s.swap("", "a", history.Done); s.read("") }},
		{"two swaps win", Linearizable, func(s *script) { s.swap("", "a", history.Done); s.swap("", "b", history.Done) }},
		{"a refused swap lands", Linearizable, func(s *script) { s.swap("", "a", history.Refused); s.read("a") }},
		{"a swap is refused for nothing", Linearizable, func(s *script) { s.swap("", "a", history.Refused); s.read("") }},

		{"a call is interrupted", Whole, func(s *script) { s.work(ms); last(s.a.Replies).Interrupted++ }},
		{"the same as a tracer dies", kept, func(s *script) { s.fail(history.Tracer, "w1", ms); s.work(ms); last(s.a.Replies).Interrupted++ }},
		{"the same as another worker's tracer dies", Whole, func(s *script) { s.fail(history.Tracer, "w2", ms); s.work(ms); last(s.a.Replies).Interrupted++ }},
		{"the same as its worker is paused", Whole, func(s *script) { s.fail(history.Pause, "w1", ms); s.work(ms); last(s.a.Replies).Interrupted++ }},
		{"a transfer is cut short", Whole, func(s *script) { s.shorten() }},
		{"as its worker is paused", kept, func(s *script) { s.fail(history.Pause, "w1", ms); s.shorten() }},
		{"as another is", Whole, func(s *script) { s.fail(history.Pause, "w2", ms); s.shorten() }},
		{"as its tracer dies", kept, func(s *script) { s.fail(history.Tracer, "w1", ms); s.shorten() }},
		{"as another's does", Whole, func(s *script) { s.fail(history.Tracer, "w2", ms); s.shorten() }},
		{"as it stands still without a lease", kept, func(s *script) {
			s.fail(history.Isolate, "w1", 2*time.Second)
			s.shorten()
			last(s.a.Replies).Gap = 500 * ms
		}},
		{"as its worker is cut off, and it runs on", Whole, func(s *script) { s.fail(history.Isolate, "w1", 2*time.Second); s.shorten() }},
		{"as it is restored after a death", Whole, func(s *script) { s.failover(); last(s.a.Replies).Shortened++ }},
		{"as its worker restarts in time", Whole, func(s *script) { s.fail(history.Restart, "w1", ms); s.shorten() }},
		{"a failover as a disk stalls", Unharmed, func(s *script) { s.fail(history.HungDisk, "w1", diskPatience/2); s.restore("w2") }},
		{"one as it hangs", kept, func(s *script) { s.fail(history.HungDisk, "w1", 3*diskPatience); s.restore("w2") }},
		{"a failover as a tracer dies", Unharmed, func(s *script) { s.fail(history.Tracer, "w1", lease); s.restore("w2") }},
		{"a restart while memory loads", kept, func(s *script) {
			s.a.Kind = history.Large
			s.hand("move")
			s.restore("w2")
			s.a.Replies, s.a.Beats, s.Ended = s.a.Replies[:len(s.a.Replies)-30], nil, s.Ended-3*time.Second
			s.fail(history.Restart, "w2", ms)
			s.restore("w2")
		}},
		{"a worker loses the store while it fetches", kept, func(s *script) {
			s.hand("move")
			s.restore("w2")
			s.a.Replies, s.a.Beats, s.Ended = s.a.Replies[:len(s.a.Replies)-30], nil, s.Ended-3*time.Second
			s.fail(history.Isolate, "w2", 2*starvation, store)
			s.restore("w1")
		}},
		{"it does so afterwards", Unharmed, func(s *script) {
			s.hand("move")
			s.restore("w2")
			s.fail(history.Isolate, "w2", 2*starvation, store)
			s.restore("w1")
		}},
		{"it is then drained through others", kept, func(s *script) { s.detour(2*starvation, s.checkpoint) }},
		{"that loses work", Unharmed, func(s *script) { s.detour(2*starvation, func() {}) }},
		{"a rebalancing leaves it, and its worker dies later", kept, func(s *script) { s.hand(history.Rebalancing); s.failover() }},
		{"a rebalancing moves it", kept, func(s *script) { s.checkpoint(); s.hand(history.Rebalancing); s.restore("w2") }},
		{"it is replaced on its own worker in one", Unharmed, func(s *script) { s.checkpoint(); s.hand(history.Rebalancing); s.restore("w1") }},
		{"a rebalancing leaves a sleeper, whose request is lost", Sleeps, func(s *script) {
			s.a.Kind = history.Sleeper
			s.hand(history.Rebalancing)
			s.a.Misses = append(s.a.Misses, history.Miss{Span: s.span(ms)})
		}},
		{"a rebalancing loses work", Lossless, func(s *script) { s.work(ms); s.hand(history.Rebalancing); s.restore("w2") }},
		{"a move follows at once", kept, func(s *script) { s.moveTwice(2*starvation, "w1") }},
		{"the same too soon", Once, func(s *script) { s.moveTwice(starvation/2, "w1") }},
		{"the same with no drain on record", Once, func(s *script) { s.moveTwice(2*starvation, "w3") }},
		{"that is too soon", Unharmed, func(s *script) { s.detour(starvation/2, s.checkpoint) }},
		{"a restart once it has loaded", Unharmed, func(s *script) {
			s.a.Kind = history.Large
			s.hand("move")
			s.restore("w2")
			s.fail(history.Restart, "w2", ms)
			s.restore("w2")
		}},

		{"a durable reply stands", kept, func(s *script) { s.a.Kind = history.DurableReplies; s.fail("kill", "w1", ms); s.restore("w2") }},
		{"one is undone", Answered, func(s *script) { s.a.Kind = history.DurableReplies; s.failover() }},
		{"one has no commit", Answered, func(s *script) {
			s.a.Kind = history.DurableReplies
			s.work(ms)
			s.a.Heads = append(s.a.Heads, history.Head{Span: s.span(ms), Epoch: 1, Generation: 1})
		}},

		{"a checkpoint from inside", kept, func(s *script) { s.work(ms); s.claim(); s.failover() }},
		{"it lacks a write", SelfSaved, func(s *script) { s.work(ms); s.claim(); s.saved.Writes--; s.failover() }},
		{"it is an old generation", SelfSaved, func(s *script) { s.claim(); last(s.a.Claims).Generation-- }},
		{"it is not in the head", SelfSaved, func(s *script) { s.claim(); last(s.a.Claims).Generation++ }},

		{"a sleep", kept, func(s *script) { s.a.Kind = history.Sleeper; s.span(time.Second); s.restore("w1") }},
		{"a sleep loses a write", Sleeps, func(s *script) { s.a.Kind = history.Sleeper; s.work(ms); s.span(time.Second); s.restore("w1") }},
		{"a sleep while in use", Sleeps, func(s *script) { s.a.Kind = history.Sleeper; s.restore("w1") }},
		{"a request to a sleeper fails", Sleeps, func(s *script) {
			s.a.Kind = history.Sleeper
			outage(s, "c", func() { s.a.Misses = append(s.a.Misses, history.Miss{Span: s.span(ms)}) })
		}},

		{"a repetition", kept, func(s *script) { s.repeat("a") }},
		{"it gets another answer", Once, func(s *script) { s.repeat("b") }},
		{"it moves the actor", Once, func(s *script) { s.repeat("a"); s.restore("w2") }},
		{"the same once the ids are lost", kept, func(s *script) { s.fail(history.Wipe, "c", ms); s.repeat("b"); s.restore("w2") }},
		{"the same, though it got its first answer", Once, func(s *script) { s.fail(history.Wipe, "c", ms); s.repeat("a"); s.restore("w2") }},
		{"one call moves it twice", Once, func(s *script) {
			s.hand("move")
			s.restore("w2")
			s.checkpoint()
			last(s.Handovers).End = s.Ended
			s.restore("w1")
		}},

		{"a rollback", kept, func(s *script) { s.rollBack(); s.restore("w1"); s.checkpoint(); s.failover() }},
		{"it goes nowhere", Branches, func(s *script) { s.rollBack(); s.work(ms) }},
		{"it goes too far", Branches, func(s *script) { s.rollBack(); s.saved.Writes--; s.restore("w1") }},
		{"it undoes a later checkpoint", Durable, func(s *script) {
			s.rollBack()
			marked := s.saved
			s.restore("w1")
			s.checkpoint()
			s.saved = marked
			s.failover()
		}},
		{"it fails for no reason", Branches, func(s *script) { s.rollBack(); last(s.Handovers).Err = "no"; s.Mended = append(s.Mended, s.Ended+ms) }},
		{"a fork", kept, func(s *script) { s.fork(4) }},
		{"it has no URL", Branches, func(s *script) { s.fork(4); last(s.a.Forks).NoURL = true }},
		{"a fork of an older state", Branches, func(s *script) { s.fork(2) }},

		{"a request arrives twice", Delivered, func(s *script) { last(s.a.Replies).Twice = 1 }},
		{"an undelivered one arrives", Delivered, func(s *script) {
			s.a.Misses = append(s.a.Misses, history.Miss{Span: s.span(ms), Request: 7, Undelivered: true})
			s.work(ms)
			last(s.a.Replies).Request, last(s.a.Replies).Took = 8, 0b11
		}},

		{"a command", kept, func(s *script) { s.command("abc", "abc") }},
		{"its output repeats", Output, func(s *script) { s.command("abbc", "abc") }},
		{"it lacks a piece", Output, func(s *script) { s.command("ac", "ac") }},

		{"a connection outlasts a move", kept, func(s *script) {
			s.stream(history.Stream{}, func() { s.checkpoint(); s.hand("move"); s.restore("w2") })
		}},
		{"it has a wrong byte", Connected, func(s *script) { s.stream(history.Stream{Bad: "x"}, s.failover) }},
		{"a move breaks it", Connected, func(s *script) { s.stream(reset, func() { s.checkpoint(); s.hand("move"); s.restore("w2") }) }},
		{"a failover does", kept, func(s *script) { s.stream(reset, s.failover) }},
		{"it does so to a durable one", Connected, func(s *script) {
			s.a.Kind = history.DurableStreams
			s.stream(reset, func() { s.fail("kill", "w1", ms); s.restore("w2") })
		}},
		{"its egress node's death does", kept, func(s *script) {
			s.a.Kind = history.DurableStreams
			s.stream(reset, func() { s.fail("kill", "e", ms) })
		}},
		{"another worker's death does", Connected, func(s *script) { s.stream(reset, func() { s.fail("kill", "w2", ms) }) }},
		{"that of the first host, where it never answered", kept, func(s *script) {
			s.beginOn("w2")
			s.stream(reset, func() { s.fail("kill", "w2", ms) })
			last(s.a.Streams).Start = 0
		}},
		{"the same for a later connection", Connected, func(s *script) { s.beginOn("w2"); s.stream(reset, func() { s.fail("kill", "w2", ms) }) }},
		{"a death after a drain does", Connected, func(s *script) { s.stream(reset, func() { s.drainAndDie() }) }},
		{"the same, if the drain named it", kept, func(s *script) { s.stream(reset, func() { s.drainAndDie("a: it") }) }},
		{"it is cut, and looks complete", Connected, func(s *script) { s.stream(history.Stream{Err: "EOF", Orderly: true}, s.failover) }},
		{"the same as its gateway dies", Connected, func(s *script) {
			s.stream(history.Stream{Err: "EOF", Orderly: true}, func() { s.fail("kill", "g", ms) })
		}},
		{"the same, if it named another actor's", Connected, func(s *script) { s.stream(reset, func() { s.drainAndDie("b: it") }) }},
		{"its egress node dies", kept, func(s *script) { s.stream(reset, func() { s.fail("kill", "e", ms) }) }},
		{"it is paused for a moment", Connected, func(s *script) { s.stream(reset, func() { s.fail(history.Pause, "e", ms) }) }},
		{"its worker is cut off from it", kept, func(s *script) { s.stream(reset, func() { s.fail(history.Isolate, "w1", lease, egress) }) }},
		{"it dies in a drain that says nothing", Lossless, func(s *script) {
			s.hand("drain")
			s.stream(reset, func() { s.span(time.Second); s.fail("kill", "e", ms) })
			s.work(ms)
			s.checkpoint()
			last(s.Handovers).End = s.Ended
			s.restore("w2")
		}},
		{"its death breaks an inbound one", Connected, func(s *script) { s.stream(history.Stream{Err: "reset"}, func() { s.fail("kill", "e", ms) }) }},
		{"it stalls while its worker is paused", kept, func(s *script) { s.stream(stalled, func() { s.fail(history.Pause, "w1", ms) }) }},
		{"it stalls while a clock is wrong", Connected, func(s *script) { s.stream(stalled, func() { s.fail(history.Clock, "w1", ms) }) }},
		{"an outbound one looks complete as its host dies", Connected, func(s *script) {
			s.stream(history.Stream{Outbound: true, Err: "EOF", Orderly: true}, s.failover)
		}},
		{"an old line is carried through a move", kept, func(s *script) { s.hand("move"); s.restore("w2"); s.carry() }},
		{"through a failover", Fenced, func(s *script) { s.failover(); s.carry() }},
		{"on a connection that the next goes on with", kept, func(s *script) { s.failover(); s.carryOn(1) }},
		{"from a generation that holds it", kept, func(s *script) { s.failover(); s.carryOnFrom(1) }},
		{"from one that lacks it", Fenced, func(s *script) { s.failover(); s.carryOnFrom(0) }},
		{"while the next goes on with another", Fenced, func(s *script) { s.failover(); s.carryOn(2) }},
		{"one is sent after the new", Fenced, func(s *script) {
			s.failover()
			*last(s.a.Beats) = history.Beat{At: s.Ended, After: s.Ended, Epoch: 1, Carried: true}
		}},

		{"a stranger gets through", Private, func(s *script) { s.Probes = []history.Probe{{}} }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScript()
			c.play(s)
			v := Judge(s.History, Promised)
			if c.broken == kept && len(v.Violations) > 0 || c.broken != kept && !v.Broken(c.broken) {
				t.Errorf("want %q broken, got %v", c.broken, v.Violations)
			}
		})
	}
}

func TestNoLimitExcusesAShortTransferNearAnyFault(t *testing.T) {
	s := newScript()
	s.fail("kill", "w2", ms)
	s.shorten()
	if !Judge(s.History, Limits{}).Broken(Whole) {
		t.Error("it was excused")
	}
}
