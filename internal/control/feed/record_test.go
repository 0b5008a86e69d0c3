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
