package volume

import (
	"crypto/rand"
	"testing"
	"time"
)

func TestARestoreThatInsistsGetsItsDeviceFromASlowOlderCopy(t *testing.T) {
	t.Parallel()
	id, im := rand.Text(), newImage(t, 64<<20)
	older := openVolume(t, Config{ID: id, Epoch: 1, Dir: t.TempDir(), Size: im.Size})
	im.commit(t, older)
	c := im.config(t)
	c.ID, c.Epoch, c.Older = id, 2, Insist
	defer time.AfterFunc(2*loopPatience, func() { _ = older.Close() }).Stop() // Its cleanup gets the same result.
	if v := openVolume(t, c); v.state.Loop != older.state.Loop {
		t.Fatalf("it got loop device %d in place of %d", v.state.Loop, older.state.Loop)
	}
	check(t, older.Close()) // Otherwise both could be removing the device, and the second would not wait for its node to go.
}
