package service

import (
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestALossIsNotTimedByTwoClocks(t *testing.T) {
	cut := time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)
	for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
		said := describeLoss("a", heads.Loss{Epoch: 1, Node: "w1", Generation: 1, CutAt: cut, At: cut.Add(time.Minute + skew)})
		if !strings.HasSuffix(said, "generation 1, which undoes all that it did after 2026-01-02T03:04:05Z") {
			t.Error(said)
		}
	}
}
