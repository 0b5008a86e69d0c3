package actor

import (
	"testing"

	"github.com/stet-run/stet/internal/base/room"
)

func TestABusyActorsCopyTakesTheRoomOfIdleOnes(t *testing.T) {
	dir := t.TempDir()
	whole := 2 * uint64(room.Of(dir).Size)
	other := &warmCopy{id: "other", followed: whole}
	h := &Host{config: Config{Dir: dir}, warm: map[string]*warmCopy{other.id: other}}
	if idle, busy := h.roomToFollow("a", false), h.roomToFollow("a", true); idle != 0 || busy < whole/followShare {
		t.Errorf("beside an idle copy there are %d bytes for an idle one, and %d for a busy one", idle, busy)
	}
	other.busy = true
	if left := h.roomToFollow("a", true); left != 0 {
		t.Errorf("beside a busy copy there are %d bytes", left)
	}
}
