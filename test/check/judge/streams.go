package judge

import (
	"slices"
	"strings"

	"github.com/stet-run/stet/test/check/history"
)

// streamsSurvive requires every byte of a connection once and in order, and a cause for each one that breaks.
// Nobody may take a broken one for a complete one.
func (s *subject) streamsSurvive() {
	for _, c := range s.Streams {
		way := map[bool]string{false: "an inbound", true: "an outbound"}[c.Outbound]
		if !s.require(c.Bad == "", Connected, c.End, "on %s connection, %s", way, c.Bad) {
			return // It repeats its complaint from then on.
		}
		if c.Err == "" {
			continue
		}
		s.require(s.mayBreak(c), Connected, c.End, "%s connection from %v broke after %d blocks: %s", way, c.Start, c.Blocks, c.Err)
		s.drainsOwnUp(c)
		s.require(!c.Orderly, Connected, c.End, "%s connection from %v was cut after %d blocks, and ended as if complete", way, c.Start, c.Blocks)
	}
}

// mayBreak reports whether a call or a fault explains the end of a connection. A move or a worker's quick restart does not,
// and neither does the death of a worker after the start of a drain that reported nothing. No fault of a worker ends a durable one.
func (s *subject) mayBreak(c history.Stream) bool {
	if slices.ContainsFunc(s.handovers("", c.Span), func(h history.Handover) bool { return h.Verb != "move" }) {
		return true
	}
	if c.Silent {
		return s.limits.Stop == 0 || s.mayStall(c)
	}
	near := history.Span{Start: c.Start - lease, End: c.End}
	// The relay is the node at the far end of its stream from the worker.
	relay := map[bool]string{false: gateway, true: egress}[c.Outbound]
	durable := s.Kind == history.DurableStreams && !slices.ContainsFunc(s.storms, func(storm storm) bool { return storm.Overlaps(near) && storm.has(history.Recover) })
	for _, node := range s.hosts(c.Span) {
		blamed := c.Span
		for _, call := range s.handovers(node, c.Span) {
			if call.Verb == "drain" && (slices.ContainsFunc(call.Ended, s.named) || call.Force) {
				return true
			} else if call.Verb == "drain" && call.Err == "" {
				blamed.End = min(blamed.End, call.Start)
			}
		}
		if !durable && s.mayEnd(node, blamed) {
			return true
		}
		if slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
			brief := f.Length() <= blip && (f.Kind == history.Isolate || f.Kind == history.Pause) || f.Kind == history.Terminate
			cutOff := !durable && f.Node == node && f.Kind == history.Isolate && s.cuts(f, relay) && (!c.Outbound || f.Length() >= egressSilence && f.Overlaps(c.Span))
			return f.Overlaps(near) && !brief && (s.h.Roles[f.Node] == relay || cutOff)
		}) {
			return true
		}
	}
	return false
}

// drainsOwnUp requires a drain to name an outbound connection that broke while the actor had yet to leave.
func (s *subject) drainsOwnUp(c history.Stream) {
	after, ok := firstAfter(s.Replies, c.End)
	if !ok || !c.Outbound || c.Silent {
		return
	}
	for _, call := range s.handovers(s.Instances[after.Epoch].Node, c.Span) {
		died := slices.ContainsFunc(s.h.Faults, func(f history.Fault) bool {
			return s.h.Roles[f.Node] == egress && call.Start+arrival < f.Start && f.Start < c.End
		})
		if call.Verb == "drain" && call.Err == "" && died && s.born(after.Epoch).End < call.Start && after.End < call.End {
			s.require(slices.ContainsFunc(call.Ended, s.named), Lossless, call.End, "a drain of %s was silent about a connection that broke with its egress node", call.Node)
		}
	}
}

func (s *subject) named(line string) bool { return strings.HasPrefix(line, s.name+": ") }

// mayStall reports whether a connection may have carried nothing until its client gave up: something on its path
// failed, or most of a role that a move or a failover needs.
func (s *subject) mayStall(c history.Stream) bool {
	return s.struck(c.Span, worker, gateway, egress) || slices.ContainsFunc(s.storms, func(storm storm) bool {
		return storm.Overlaps(c.Span) && !s.quorate(storm.faults)
	})
}

// hosts returns the workers that may have had the actor during the span. An epoch that never answered may have been on any.
// For those before the first answer, only the heads count.
func (s *subject) hosts(span history.Span) (nodes []string) {
	if first := s.born(0); span.Start < first.End {
		for _, h := range s.Heads {
			if h.Epoch < first.Epoch && h.Node != "" && !slices.Contains(nodes, h.Node) {
				nodes = append(nodes, h.Node)
			}
		}
	}
	for i := 1; i <= len(s.lives); i++ {
		l, until := s.lives[i-1], s.h.Ended
		if i < len(s.lives) {
			until = s.lives[i].first.End
		}
		if since := s.lives[max(i-2, 0)].last.Start; span.Overlaps(history.Span{Start: min(since, l.first.Start), End: until}) {
			nodes = append(nodes, l.Node)
		}
		if i < len(s.lives) && s.lives[i].Epoch > l.Epoch+1 && span.Overlaps(history.Span{Start: l.last.Start, End: until}) {
			for node, role := range s.h.Roles {
				if role == worker {
					nodes = append(nodes, node)
				}
			}
		}
	}
	return nodes
}
