//go:build known

package snapshot

import (
	"testing"
	"testing/synctest"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestKnownAnEarlierInstancesDeadBytesKeepTheStoreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, saved := crampedPair(t)
		h, err := p.all.Heads.Update(bg, "a", func(h *heads.Head, _ bool) error {
			h.HandOver(successor)
			return nil
		})
		must(t, err)
		p.instance = resume(t, p.all, h, saved.clone())
		p.write("m", 0, crampedPages, 101)
		p.commitMakingRoom(saved, func() (*Upload, error) {
			cut := p.cut()
			cut.MakeRoom = &MakeRoom{}
			return p.Upload(bg, cut)
		}, func() {})
	})
}
