package main

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
)

func at(second int) time.Time { return time.Unix(1e9+int64(second), 0).UTC() }

func during(from, to int) span { return span{at(from), at(to)} }

// The sound record's times, in seconds.
const (
	length  = 2400
	drainAt = 600
	deathAt = 1200
	stopAt  = 1800
)

// sound returns a turn that breaks no rule. Its agent is asked every 10 s and takes as long for a reply.
// A death takes back its work since a checkpoint, and its connections. Later an egress node stops.
func sound() (*record, *agentRecord) {
	a := &agentRecord{
		Verified:    true,
		Echoes:      []echo{{span: during(0, deathAt+2), Err: "reset"}, {span: during(deathAt+3, length)}},
		Checkpoints: []checkpoint{{span: during(deathAt-19, deathAt-18), Before: probe{span: during(deathAt-20, deathAt-20), Turn: deathAt - 20}, Generation: 7}},
		Losses:      []loss{{At: at(deathAt + 2), Cut: at(deathAt - 19), Generation: 7}},
	}
	r := &record{
		span: during(0, length), Agents: map[string]*agentRecord{"a": a}, Nodes: map[string]string{}, Series: map[string]*series{"memory": {Noise: 10}},
		Steps: []step{
			{span: during(drainAt, drainAt+10), Kind: drained, Node: "worker-1"},
			{span: during(deathAt, deathAt+5), Kind: died, Node: "worker-1", Failovers: []bench.Failover{{Agent: "a", Died: at(deathAt), Heard: 2, Age: 19, Back: 2, Lost: 21}}},
			{span: during(stopAt-5, stopAt+5), Kind: stopped, Node: "egress-1"},
		},
	}
	for _, node := range []string{"worker-1", "store-1", "controller-1", "gateway-1", "egress-1"} {
		r.Nodes[node] = roleOf(node)
		r.Steps = append(r.Steps, step{span: during(100, 110), Kind: replaced, Node: node})
	}
	for now := 0; now <= length+10; now += 10 {
		q, turn := &request{span: during(now, now+10), Reply: now / 10}, now
		if now >= deathAt {
			q.Reply, q.Conn, turn = q.Reply-1, 1, turn-19
		}
		if now >= stopAt {
			q.Conn = 2
		}
		a.Requests, a.Probes = append(a.Requests, q), append(a.Probes, probe{span: during(now, now), Turn: uint64(turn)})
		r.Series["memory"].Points = append(r.Series["memory"].Points, point{at(now), float64(min(now, 100))})
	}
	return r, a
}

func TestEachRuleCanBeBroken(t *testing.T) {
	reconnect := func(a *agentRecord, from int) {
		for _, q := range a.Requests[from/10:] {
			q.Conn += 10
		}
	}
	rewind := func(a *agentRecord, from, replies int) {
		for _, q := range a.Requests[from/10:] {
			q.Reply -= replies
		}
	}
	leak := func(r *record) {
		for i := range r.Series["memory"].Points {
			r.Series["memory"].Points[i].Value += float64(i)
		}
	}
	tested := map[string]bool{}
	for name, c := range map[string]struct {
		spoil  func(*record, *agentRecord)
		broken []string
	}{
		"nothing":                      {func(*record, *agentRecord) {}, nil},
		"a step fails":                 {func(r *record, _ *agentRecord) { r.Broken = "failed drain" }, []string{ruleFinished}},
		"a failover fails":             {func(r *record, _ *agentRecord) { r.Steps[1].Err = "from scratch" }, []string{ruleFinished}},
		"a node stays":                 {func(r *record, _ *agentRecord) { r.Nodes["store-2"] = store }, []string{ruleReplaced}},
		"a role is missing":            {func(r *record, _ *agentRecord) { delete(r.Nodes, "gateway-1") }, []string{ruleReplaced}},
		"nobody dies":                  {func(r *record, _ *agentRecord) { r.Steps[1].Failovers = nil }, []string{ruleReplaced, ruleWork, ruleConnections}},
		"another agent's host dies":    {func(r *record, _ *agentRecord) { r.Steps[1].Failovers[0].Agent = "b" }, []string{ruleWork, ruleConnections}},
		"a death shows though durable": {func(_ *record, a *agentRecord) { a.Durable = true }, []string{ruleWork, ruleConnections}},

		"a drain names a loss":     {func(r *record, _ *agentRecord) { r.Steps[0].Cost = []string{"a: 2s"} }, []string{ruleWork}},
		"a drain rolls back":       {func(_ *record, a *agentRecord) { a.Losses = append(a.Losses, loss{At: at(drainAt + 1)}) }, []string{ruleWork}},
		"a drain takes turns back": {func(_ *record, a *agentRecord) { a.Probes[drainAt/10].Turn -= 11 }, []string{ruleWork}},
		"a drain repeats a reply":  {func(_ *record, a *agentRecord) { rewind(a, drainAt, 1) }, []string{ruleWork}},

		"a drain ends the model's connection": {func(_ *record, a *agentRecord) { reconnect(a, drainAt) }, []string{ruleConnections}},
		"a drain ends a user's":               {func(_ *record, a *agentRecord) { a.Echoes[0].End = at(drainAt) }, []string{ruleConnections}},
		"a drain fails a request":             {func(_ *record, a *agentRecord) { a.Probes[drainAt/10].Err = "502" }, []string{ruleConnections}},
		"an egress node cuts a reply short":   {func(_ *record, a *agentRecord) { rewind(a, stopAt, 1) }, []string{ruleConnections}},

		"an earlier generation runs": {func(_ *record, a *agentRecord) { a.Losses[0].Generation-- }, []string{ruleAcknowledged}},
		"an earlier cut runs":        {func(_ *record, a *agentRecord) { a.Losses[0].Cut = at(deathAt - 20) }, []string{ruleAcknowledged}},
		"saved turns are gone":       {func(_ *record, a *agentRecord) { a.Probes[deathAt/10].Turn -= 2 }, []string{ruleAcknowledged}},
		"nothing is acknowledged": {func(_ *record, a *agentRecord) {
			a.Checkpoints[0] = checkpoint{span: during(deathAt, deathAt+1), Err: "aborted"}
		}, []string{ruleAcknowledged}},
		"a drain fails a checkpoint": {func(_ *record, a *agentRecord) {
			a.Checkpoints = append(a.Checkpoints, checkpoint{span: during(drainAt, drainAt+1), Err: "aborted"})
		}, []string{ruleSaved}},

		"a reply is wrong at a death": {func(_ *record, a *agentRecord) { a.Requests[deathAt/10].Wrong = "a line" }, []string{ruleBytes}},
		"an echo is wrong at a death": {func(_ *record, a *agentRecord) { a.Echoes[0].Wrong = true }, []string{ruleBytes}},
		"a chunk is wrong at a death": {func(_ *record, a *agentRecord) { a.Probes[deathAt/10].Bad = "chunk 3" }, []string{ruleState}},
		"the last check is missing":   {func(_ *record, a *agentRecord) { a.Verified = false }, []string{ruleState}},

		"the reader ends":      {func(_ *record, a *agentRecord) { a.Requests = a.Requests[:200] }, []string{rulePresent}},
		"the reader stalls":    {func(_ *record, a *agentRecord) { a.Requests[10].End = at(0) }, []string{rulePresent}},
		"an echo stalls":       {func(_ *record, a *agentRecord) { a.Echoes[0].Longest = 2 * promised }, []string{rulePresent}},
		"the answers pause":    {func(_ *record, a *agentRecord) { a.Probes = slices.Delete(a.Probes, 10, 20) }, []string{rulePresent}},
		"the answers end":      {func(_ *record, a *agentRecord) { a.Probes = a.Probes[:200] }, []string{rulePresent}},
		"memory leaks":         {func(r *record, _ *agentRecord) { leak(r) }, []string{ruleGrowth}},
		"a figure is not seen": {func(r *record, _ *agentRecord) { r.Series["threads"] = &series{} }, []string{ruleGrowth}},
		"an elder's successor hides a leak": {func(r *record, _ *agentRecord) {
			leak(r)
			r.Steps = append(r.Steps, step{span: during(2000, 2010), Kind: replaced, Node: elderWorker})
			for i := 201; i < len(r.Series["memory"].Points); i++ {
				r.Series["memory"].Points[i].Value = 0
			}
		}, []string{ruleGrowth}},
	} {
		r, a := sound()
		c.spoil(r, a)
		found := judge(r)
		if got := slices.Sorted(maps.Keys(found)); !slices.Equal(got, slices.Sorted(slices.Values(c.broken))) {
			t.Errorf("%s: found %q, and want %q broken", name, found, c.broken)
		}
		for _, rule := range c.broken {
			tested[rule] = true
		}
	}
	if len(tested) != len(rules) {
		t.Errorf("only %d of %d rules were broken", len(tested), len(rules))
	}
}

func TestASavedRecordGivesTheSameReport(t *testing.T) {
	r, a := sound()
	a.Probes[drainAt/10].Err = "502"
	var saved *record
	text, err := json.Marshal(r)
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil {
		t.Fatal(err)
	}
	var first, second strings.Builder
	report(&first, r, judge(r))
	report(&second, saved, judge(saved))
	if first.String() != second.String() || !strings.Contains(first.String(), "BROKEN 1 times: "+ruleConnections) {
		t.Errorf("the report is\n%s\nand that of the saved record\n%s", &first, &second)
	}
}

func TestARepeatedReplyCountsAsLost(t *testing.T) {
	r, _ := sound()
	f := r.Steps[1].Failovers[0]
	f.Age = 1 // The reply had been under way for 10 s.
	if got := r.lost(f); got != 10+f.Back {
		t.Errorf("%v s were lost, want %v", got, 10+f.Back)
	}
}
