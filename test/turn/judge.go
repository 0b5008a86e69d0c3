package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
)

// aftermath is how long after an agent's first answer its host's death may still show in its other connections.
const aftermath = 3 * time.Second

// The rules.
const (
	ruleFinished     = "the turn is finished"
	ruleReplaced     = "every node is replaced, and some die"
	ruleWork         = "only its host's death costs an agent work"
	ruleConnections  = "only its host's death costs an agent a connection"
	ruleAcknowledged = "no acknowledged checkpoint is lost"
	ruleSaved        = "only its host's death fails a checkpoint"
	ruleBytes        = "no stream has a wrong byte"
	ruleState        = "each agent finds its state whole"
	rulePresent      = "no agent is silent for a minute"
	ruleGrowth       = "nothing grows with time"
)

var rules = []string{ruleFinished, ruleReplaced, ruleWork, ruleConnections, ruleAcknowledged, ruleSaved, ruleBytes, ruleState, rulePresent, ruleGrowth}

// findings has what breaks each rule.
type findings map[string][]string

// judge holds a record to the rules.
func judge(r *record) findings {
	f := findings{}
	if r.Broken != "" {
		f.add(ruleFinished, "%s", r.Broken)
	}
	f.judgeSteps(r)
	for _, name := range slices.Sorted(maps.Keys(r.Agents)) {
		a := agentJudge{r, r.Agents[name], name, f}
		a.requests()
		a.probes()
		a.echoes()
		a.checkpoints()
	}
	for _, name := range slices.Sorted(maps.Keys(r.Series)) {
		if m, known := r.medians(r.Series[name]); r.showsGrowth() && !known {
			f.add(ruleGrowth, "%s has too few samples", name)
		} else if r.showsGrowth() && m[2] > growthFactor*m[0]+r.Series[name].Noise {
			f.add(ruleGrowth, "%s has gone from %.1f to %.1f", name, m[0], m[2])
		}
	}
	return f
}

func (f findings) add(rule, format string, args ...any) {
	f[rule] = append(f[rule], fmt.Sprintf(format, args...))
}

func (f findings) judgeSteps(r *record) {
	for _, role := range []string{worker, store, controller, gateway, egress} {
		if !slices.Contains(slices.Collect(maps.Values(r.Nodes)), role) {
			f.add(ruleReplaced, "the cluster has no %s", role)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(r.Nodes)) {
		if !slices.ContainsFunc(r.Steps, func(s step) bool { return s.Kind == replaced && s.Node == node }) {
			f.add(ruleReplaced, "%s was not replaced", node)
		}
	}
	if !slices.ContainsFunc(r.Steps, func(s step) bool { return len(s.Failovers) > 0 }) {
		f.add(ruleReplaced, "no agent's host has died")
	}
	for _, s := range r.Steps {
		if s.Err != "" {
			f.add(ruleFinished, "the death of %s at %s: %s", s.Node, r.clock(s.Start), s.Err)
		}
		if len(s.Cost) > 0 {
			f.add(ruleWork, "the drain of %s at %s has cost %s", s.Node, r.clock(s.Start), strings.Join(s.Cost, "; "))
		}
	}
}

// clock gives a time as the turn's age.
func (r *record) clock(at time.Time) string {
	return at.Sub(r.Start).Round(100 * time.Millisecond).String()
}

func (s span) overlaps(other span) bool {
	return !s.Start.After(other.End) && !other.Start.After(s.End)
}

func instant(at time.Time) span { return span{at, at} }

// outage returns the time in which a death may show in its agent.
func outage(f bench.Failover) span {
	return span{f.Died, f.Died.Add(time.Duration(f.Heard*float64(time.Second)) + aftermath)}
}

// An agentJudge holds one agent's record to the rules.
type agentJudge struct {
	run *record
	*agentRecord
	name  string
	found findings
}

func (a agentJudge) add(rule string, at time.Time, format string, args ...any) {
	a.found.add(rule, "%s at %s: %s", a.name, a.run.clock(at), fmt.Sprintf(format, args...))
}

// diedIn reports whether the agent's host has died in a span.
func (a agentJudge) diedIn(s span) bool {
	return slices.ContainsFunc(a.run.Steps, func(d step) bool {
		return slices.ContainsFunc(d.Failovers, func(f bench.Failover) bool { return f.Agent == a.name && outage(f).overlaps(s) })
	})
}

// excused reports whether a death in a span may have shown to the outside. With durable connections none may.
func (a agentJudge) excused(s span) bool { return !a.Durable && a.diedIn(s) }

func (a agentJudge) requests() {
	if len(a.Requests) == 0 || !a.Requests[len(a.Requests)-1].Start.After(a.run.End) {
		a.add(rulePresent, a.run.End, "it has stopped asking the model")
	}
	for i, q := range a.Requests {
		if q.Wrong != "" {
			a.add(ruleBytes, q.Start, "%s", q.Wrong)
		}
		if i == 0 {
			continue
		}
		last := a.Requests[i-1]
		// A stopping egress node resets a connection between two replies, before the model has any of the request.
		retired := slices.ContainsFunc(a.run.Steps, func(s step) bool {
			return s.Kind == stopped && a.run.Nodes[s.Node] == egress && span{s.Start, s.End.Add(aftermath)}.overlaps(instant(q.Start))
		})
		switch {
		case !last.End.IsZero() && q.Start.Sub(last.End) > promised:
			a.add(rulePresent, q.Start, "it has asked nothing for %v", q.Start.Sub(last.End))
		case q.Reply == last.Reply+1 && (q.Conn == last.Conn || retired), a.excused(instant(q.Start)):
		case q.Conn != last.Conn:
			a.add(ruleConnections, q.Start, "it has asked for reply %d after %d on a new connection: %s", q.Reply, last.Reply, q.Failure)
		default:
			a.add(ruleWork, q.Start, "it has asked for reply %d after %d", q.Reply, last.Reply)
		}
	}
}

func (a agentJudge) probes() {
	if !a.Verified {
		a.add(ruleState, a.run.End, "it has not passed its last check")
	}
	// last is the latest answer, and furthest the one with the highest turn since the agent last went back.
	last, furthest := a.run.Start, probe{}
	for _, p := range a.Probes {
		switch {
		case p.Bad != "":
			a.add(ruleState, p.End, "%s", p.Bad)
		case p.Err != "" && !a.excused(p.span):
			a.add(ruleConnections, p.End, "a request has failed: %s", p.Err)
		case p.Err == "":
			if p.End.Sub(last) > promised {
				a.add(rulePresent, p.End, "it has not answered for %v", p.End.Sub(last))
			}
			back := p.Turn < furthest.Turn && p.Start.After(furthest.End)
			if back && !a.excused(span{furthest.Start, p.End}) {
				a.add(ruleWork, p.End, "it has gone back from turn %d to %d", furthest.Turn, p.Turn)
			}
			if last = p.End; back || p.Turn > furthest.Turn {
				furthest = p
			}
		}
	}
	if a.run.End.Sub(last) > promised {
		a.add(rulePresent, a.run.End, "it has not answered for %v", a.run.End.Sub(last))
	}
	for _, l := range a.Losses {
		if !a.diedIn(instant(l.At)) {
			a.add(ruleWork, l.At, "it was rolled back to generation %d", l.Generation)
		}
	}
}

func (a agentJudge) echoes() {
	for _, e := range a.Echoes {
		if e.Longest > promised {
			a.add(rulePresent, e.End, "a user's connection has stalled for %v", e.Longest)
		}
		if e.Wrong {
			a.add(ruleBytes, e.End, "%s", e.Err)
		} else if e.Err != "" && !a.excused(instant(e.End)) {
			a.add(ruleConnections, e.End, "a user's connection has ended: %s", e.Err)
		}
	}
}

// checkpoints holds each acknowledgment against what the cluster says it has restored, and against what the agent says.
func (a agentJudge) checkpoints() {
	acknowledged := false
	for _, c := range a.Checkpoints {
		if c.Err != "" {
			if !a.diedIn(c.span) {
				a.add(ruleSaved, c.End, "%s", c.Err)
			}
			continue
		}
		acknowledged = true
		for _, l := range a.Losses {
			if l.At.After(c.End) && (l.Generation < c.Generation || l.Cut.Before(c.Start)) {
				a.add(ruleAcknowledged, l.At, "it went back to generation %d of %s, after %d of %s", l.Generation, a.run.clock(l.Cut), c.Generation, a.run.clock(c.Start))
			}
		}
		if c.Before.Err != "" || a.diedIn(span{c.Before.Start, c.Start}) { // That answer may have been taken back before the request.
			continue
		}
		if i := slices.IndexFunc(a.Probes, func(p probe) bool { return p.Err == "" && p.Start.After(c.End) && p.Turn < c.Before.Turn }); i >= 0 {
			a.add(ruleAcknowledged, a.Probes[i].End, "it is at turn %d, after %d was saved", a.Probes[i].Turn, c.Before.Turn)
		}
	}
	if !acknowledged {
		a.add(ruleAcknowledged, a.run.End, "no checkpoint was acknowledged")
	}
}
