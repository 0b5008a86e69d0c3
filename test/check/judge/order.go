package judge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/stet-run/stet/test/check/history"
)

const (
	// transit is how long a datagram may be on its way.
	transit = time.Second
	// searchTime bounds the search for an order. Running out of it is no pass.
	searchTime = 5 * time.Minute
)

func operation(s history.Span, input any) porcupine.Operation {
	return porcupine.Operation{Input: input, Call: int64(s.Start), Return: int64(s.End)}
}

// order looks for an order of the calls that fits their times and the model.
// It also returns the time up to which it found one.
func order(model porcupine.Model, calls []porcupine.Operation) (porcupine.CheckResult, time.Duration) {
	result, info := porcupine.CheckOperationsVerbose(model, calls, searchTime)
	var reached time.Duration
	for _, partition := range info.PartialLinearizations() {
		for _, partial := range partition {
			if len(partial) > 0 {
				reached = max(reached, time.Duration(calls[partial[len(partial)-1]].Call))
			}
		}
	}
	return result, reached
}

// headsRise requires the reads of a head to have an order in which neither epoch nor generation falls.
func (s *subject) headsRise() {
	var reads []porcupine.Operation
	for _, h := range s.Heads {
		reads = append(reads, operation(h.Span, [2]uint64{h.Epoch, h.Generation}))
	}
	if len(reads) == 0 {
		return
	}
	result, at := order(porcupine.Model{
		Init: func() any { return [2]uint64{} },
		Step: func(state, input, _ any) (bool, any) {
			old, read := state.([2]uint64), input.([2]uint64)
			return read[0] >= old[0] && read[1] >= old[1], read
		},
	}, reads)
	s.require(result == porcupine.Ok, OneCommitter, at, "its head went back (%s)", result)
}

// oneCommitter requires one manifest for each generation and one node for each
// epoch, and that no epoch commits once a later one has the head.
func (s *subject) oneCommitter() {
	commits := slices.SortedStableFunc(slices.Values(s.commits), func(a, b history.Commit) int { return cmp.Compare(a.Generation, b.Generation) })
	heads := slices.Clone(s.Heads)
	for _, in := range s.instances() { // Each has seen the head too.
		heads = append(heads, history.Head{Span: s.born(in.Epoch).Span, Epoch: in.Epoch, Generation: in.Generation})
	}
	slices.SortStableFunc(heads, func(a, b history.Head) int { return cmp.Compare(a.Generation, b.Generation) })
	var last history.Commit
	var epoch uint64
	var at time.Duration
	for _, c := range commits {
		for ; len(heads) > 0 && heads[0].Generation < c.Generation; heads = heads[1:] {
			epoch, at = max(epoch, heads[0].Epoch), heads[0].End
		}
		s.require(c.Generation != last.Generation, OneCommitter, at, "generation %d is both %s and %s", c.Generation, last.Manifest, c.Manifest)
		s.require(c.Epoch >= epoch, OneCommitter, at, "epoch %d committed generation %d after epoch %d had the head", c.Epoch, c.Generation, epoch)
		last, epoch = c, max(epoch, c.Epoch)
	}
	nodes := map[uint64]string{}
	for _, in := range s.Instances {
		nodes[in.Epoch] = in.Node
	}
	for _, h := range s.Heads {
		if node := nodes[h.Epoch]; h.Node != "" && h.Node != node {
			s.require(node == "", OneCommitter, h.End, "epoch %d belongs to both %s and %s", h.Epoch, node, h.Node)
			nodes[h.Epoch] = h.Node
		}
	}
}

// oneInstance requires the replies of one epoch to come from one program that forgets nothing.
func (s *subject) oneInstance() {
	last := map[uint64]history.Reply{}
	for _, r := range s.Replies {
		if old, ok := last[r.Epoch]; ok {
			s.require(r.Nonce == old.Nonce && r.Writes > old.Writes, OneCommitter, r.End, "epoch %d ran twice: write %d followed write %d", r.Epoch, r.Writes, old.Writes)
		}
		last[r.Epoch] = r
	}
}

// oldOnesAreSilent requires that once a later instance has been heard, nothing is of an earlier one that the later does not hold.
func (s *subject) oldOnesAreSilent() {
	var newest uint64
	blamed := map[uint64]bool{}
	blame := func(epoch uint64, at time.Duration, how string) {
		if !blamed[epoch] {
			blamed[epoch] = true
			s.require(false, Fenced, at, "epoch %d %s after epoch %d did", epoch, how, newest)
		}
	}
	for _, r := range s.Replies {
		if newest = max(newest, r.Epoch); r.Epoch < newest {
			blame(r.Epoch, r.End, "answered")
		}
	}
	newest = 0
	var firsts []history.Beat
	lines := map[time.Duration][]history.Beat{}
	for _, b := range s.Beats {
		if b.Stream != 0 {
			lines[b.Stream] = append(lines[b.Stream], b)
			if i := slices.IndexFunc(lines[b.Stream], func(l history.Beat) bool { return l.Line == b.From }); i >= 0 && lines[b.Stream][i].Epoch < b.Noticed {
				blame(lines[b.Stream][i].Epoch, b.At, "had sent a line that the restored generation lacks, on a connection that went on")
			}
		}
		if b.Epoch > newest {
			newest, firsts = b.Epoch, append(firsts, b)
		} else if b.Epoch < newest {
			next := firsts[slices.IndexFunc(firsts, func(f history.Beat) bool { return f.Epoch > b.Epoch })]
			if b.After >= next.At || b.At > next.At+transit && (!b.Carried || !s.mayCarry(b, next)) {
				blame(b.Epoch, b.At, "reached the outside")
			}
		}
	}
	s.Checked[Fenced] += max(len(firsts), len(s.lives), 1) - 1
}

// mayCarry reports whether a line that an old instance had written to a connection may arrive after the first word of the next:
// a handover passed the connection on, a later instance went on from that very line, or a node that relays it was held up.
func (s *subject) mayCarry(line, next history.Beat) bool {
	old := slices.IndexFunc(s.lives, func(l life) bool { return l.Epoch == line.Epoch })
	if old < 0 || old+1 == len(s.lives) || !s.forgets(s.lives[old+1], s.lives[old]) {
		return true
	}
	// The later instance's lines tell whether its generation holds this one.
	if line.Stream != 0 && slices.ContainsFunc(s.Beats, func(b history.Beat) bool { return b.Stream == line.Stream && b.At >= line.At && b.Epoch > line.Epoch }) {
		return true
	}
	return slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
		relays := s.h.Roles[f.Node] == egress || s.h.Roles[f.Node] == worker && f.Node != s.lives[old].Node
		return relays && f.Overlaps(history.Span{Start: next.At, End: line.At})
	})
}

// storeIsLinearizable requires each key to behave as one register, whichever server is asked.
func (t *trial) storeIsLinearizable() {
	seen, lastRead := map[string]bool{}, map[string]time.Duration{}
	for _, a := range t.h.Accesses {
		if !a.Swap {
			seen[a.Value], lastRead[a.Key] = true, max(lastRead[a.Key], a.Start)
		}
	}
	byKey := map[string][]porcupine.Operation{}
	for _, a := range t.h.Accesses {
		switch {
		case a.Outcome == history.Refused && a.End > lastRead[a.Key]:
			continue // No read shows whose write beat it.
		case a.Outcome == history.Unknown && !seen[a.Value]:
			continue // Only a reader can replace a value, so had it landed before the last read, it would have been seen.
		case a.Outcome == history.Unknown:
			a.End = math.MaxInt64
		}
		byKey[a.Key] = append(byKey[a.Key], operation(a.Span, a))
	}
	register := porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, input, _ any) (bool, any) {
			switch a := input.(history.Access); {
			case !a.Swap:
				return state == a.Value, state
			case a.Outcome == history.Refused:
				return state != a.Old, state
			default:
				return state == a.Old, a.Value
			}
		},
	}
	for key, calls := range byKey {
		t.Checked[Linearizable] += len(calls)
		if result, at := order(register, calls); result != porcupine.Ok {
			t.fail(Linearizable, at, "the calls on %s have no valid order (%s)", key, result)
		}
	}
}
