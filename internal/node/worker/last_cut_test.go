package worker

import (
	"errors"
	"math"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

func TestANewCommandIsSentBackDuringALastCut(t *testing.T) {
	r := &running{ctx: t.Context()}
	r.reprieved.Store(math.MaxInt64)
	r.phase.Store(cutting)
	if _, _, err := r.startCommand(&v1.StartCommandRequest{}, false, 0); !r.live() || !errors.Is(err, errGone) {
		t.Errorf("it ends with %v", err)
	}
}
