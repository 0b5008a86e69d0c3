//go:build known

package relay

import (
	"testing"
	"time"
)

func TestKnownAFarEndWaitsTwoMinutesIfNoReplacementStarts(t *testing.T) {
	far, _ := leftWaiting(t.Context(), t)
	expectReset(t, far, 6*time.Second)
}
