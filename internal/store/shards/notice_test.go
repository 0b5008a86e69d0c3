package shards

import (
	"reflect"
	"testing"
)

func TestAGroupDeletesNoShardOfItsChild(t *testing.T) {
	n := notice{Dropped: map[int][]filed{1: {{Bin: 1}, {Bin: 9}, {Bin: 17}}, 2: {{Bin: 10}}, 3: {{Bin: 3}}}}
	n.confine(16, func(group int) bool { return group != 3 })
	if want := (map[int][]filed{1: {{Bin: 1}, {Bin: 17}}}); !reflect.DeepEqual(n.Dropped, want) {
		t.Errorf("the notice has %v, want %v", n.Dropped, want)
	}
}
