package feed

import (
	"testing"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestAFailoverIsNotPutDownToARestartThatFailed(t *testing.T) {
	for want, losses := range map[string][]heads.Loss{"failover": {{Epoch: 1, Node: "w"}}, "restart": {{Epoch: 1, Node: "w"}, {Epoch: 1}}} {
		asked, _ := follow(Record{}, Note{Event: Event{Actor: "a", Kind: Restart, Epoch: 1}})
		r, _ := follow(asked, Note{Event: Event{Actor: "a", Kind: Running, Epoch: 2}})
		if r.measure(Reading{Head: heads.Head{Losses: losses}}, nil); r.Cause != want {
			t.Errorf("the cause is %q, want %q", r.Cause, want)
		}
	}
}

func TestOnlyAnInstancesFirstRecordHasACause(t *testing.T) {
	var r Record
	for i, step := range []struct {
		kind  Kind
		epoch uint64
		cause string
	}{{Running, 2, "failover"}, {Move, 2, ""}, {Pending, 2, ""}, {Running, 2, ""}, {Running, 3, "move"}} {
		r, _ = follow(r, Note{Event: Event{Actor: "a", Kind: step.kind, Epoch: step.epoch}})
		if r.measure(Reading{Head: heads.Head{Losses: []heads.Loss{{Epoch: 1, Node: "w"}}}}, nil); r.Cause != step.cause {
			t.Errorf("record %d has the cause %q", i, r.Cause)
		}
	}
}
