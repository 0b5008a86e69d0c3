package history

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestReadFaults(t *testing.T) {
	fresh := func() *History {
		return &History{Began: time.Unix(1000, 0), Ended: time.Minute, Roles: map[string]string{"w": "worker", "s": "store"}}
	}
	h := fresh()
	err := h.ReadFaults(strings.NewReader(`
		{"start": 900, "end": 910, "kind": "kill", "nodes": ["w"]}
		{"start": 1001.5, "end": 1002, "kind": "kill", "nodes": ["w", "s"]}
		{"start": 1030, "kind": "isolate", "nodes": ["w"], "peers": ["store"]}`))
	want := []Fault{
		{Span: Span{1500 * time.Millisecond, 2 * time.Second}, Kind: "kill", Node: "w"},
		{Span: Span{1500 * time.Millisecond, 2 * time.Second}, Kind: "kill", Node: "s"},
		{Span: Span{30 * time.Second, time.Minute}, Kind: Isolate, Node: "w", Peers: []string{"store"}},
	}
	if err != nil || !reflect.DeepEqual(h.Faults, want) {
		t.Errorf("got %+v, %v", h.Faults, err)
	}
	for _, bad := range []string{
		`{"start": 1001, "kind": "kill", "nodes": ["x"]}`, `{"start": 1001, "kind": "kill", "node": "w"}`,
		`{"start": 1002, "end": 1001, "kind": "kill", "nodes": ["w"]}`, `{"kind": "kill", "nodes": ["w"]}`, `kill w`,
	} {
		if fresh().ReadFaults(strings.NewReader(bad)) == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}
