package actor

import (
	"slices"
	"testing"
	"time"
)

func TestTheLeastRecentlyUsedCopiesMakeRoom(t *testing.T) {
	h := &Host{warm: map[string]*warmCopy{}}
	for age, kept := range []uint64{0, 40, 0, 30, 5} { // The third is that of a move.
		id := string(rune('a' + age))
		h.warm[id] = &warmCopy{id: id, kept: kept, used: time.Unix(int64(-age), 0)}
	}
	var dropped []string
	for _, w := range h.noteKept(h.warm["a"], 50, 100) {
		dropped = append(dropped, w.id)
	}
	if !slices.Equal(dropped, []string{"d", "e"}) {
		t.Errorf("dropped %v", dropped)
	}
}
