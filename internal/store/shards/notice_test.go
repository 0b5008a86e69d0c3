package shards

import (
	"reflect"
	"slices"
	"testing"
)

func TestAGroupDeletesNoShardOfItsChild(t *testing.T) {
	n := notice{Dropped: map[int][]filed{1: {{Bin: 1}, {Bin: 9}, {Bin: 17}}, 2: {{Bin: 10}}, 3: {{Bin: 3}}}}
	n.confine(16, func(group int) bool { return group != 3 })
	if want := (map[int][]filed{1: {{Bin: 1}, {Bin: 17}}}); !reflect.DeepEqual(n.Dropped, want) {
		t.Errorf("the notice has %v, want %v", n.Dropped, want)
	}
}

func TestAHolderIsUnawareOfItsMissedShardsUntilItAnswers(t *testing.T) {
	n := newNotices()
	n.forLocked("slow").Wanted[1] = true
	n.forLocked("whole").Dropped[1] = []filed{{}}
	if sent := n.take(false); len(sent) != 1 || !slices.Equal(n.unaware(), []string{"slow"}) {
		t.Fatalf("with %v on the way, %v are unaware", sent, n.unaware())
	}
	n.forLocked("slow").Wanted[2], n.forLocked("quick").Wanted[2] = true, true
	if sent := n.take(false); len(sent) != 1 || sent["quick"] == nil {
		t.Fatalf("while one holder has not answered, %v are sent", sent)
	}
	n.settle("quick", true)
	n.settle("slow", false)
	if sent := n.take(true); len(sent) != 2 || len(sent["slow"].Wanted) != 2 {
		t.Fatalf("after a failure, %v are sent", sent)
	}
	if n.settle("slow", true); n.unaware() != nil {
		t.Errorf("%v are still unaware", n.unaware())
	}
}
