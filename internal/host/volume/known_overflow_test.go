//go:build known

package volume

import (
	"crypto/rand"
	"testing"
)

func TestKnownAVolumeFailsOnceItsOverflowIsFull(t *testing.T) {
	dir := smallHostDisk(t)
	v := openVolume(t, Config{ID: rand.Text(), Dir: dir, Size: smallSize, Overflow: 1 << 20})
	fillHostDisk(t, dir)
	writeRandom(t, v, "a", 2<<20)
	if err := v.flush(t.Context()); err != nil {
		t.Error(err)
	}
}
