//go:build known

package actor

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/shape"
)

func TestKnownACutOfAHostThatIsLeavingPassesUntried(t *testing.T) {
	in := (&Host{}).newInstance(record{})
	in.Hurry(true)
	err := in.trials.judge(t.Context(), shape.Shape{1: 1}, request{}, func() error { return errHurried })
	if in.mayPassUntried(err, false) {
		t.Errorf("it passes, although %v", err)
	}
}
