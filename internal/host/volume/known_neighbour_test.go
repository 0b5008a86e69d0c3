//go:build known

package volume

import (
	"context"
	"testing"
	"time"
)

// The volume that is cut has seen only ordinary reads and writes.
func TestKnownANeighboursDirectReadHoldsUpNoCut(t *testing.T) {
	v, im := newVolume(t, smallSize)
	r := newDirectReader(t, v, im)
	v = openVolume(t, im.config(t))
	r.holdWorkItem(t)
	expectFile(t, v, "source", r.content)
	writeRandom(t, v, "change", 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := v.CutContext(ctx)
	check(t, err)
}
