package snapshot

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
)

func TestTheCompactionOfASpoolingActorReadsItsPacksInFewRequests(t *testing.T) {
	const frames = 64
	p := newPair(t)
	p.write("m", 0, frames*format.FramePages, 3)
	p.save(t)
	for frame := range uint64(frames) {
		p.write("m", frame*format.FramePages, format.FramePages*7/8, 5)
	}
	var reads atomic.Int32
	p.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "read" {
			reads.Add(1)
		}
		return apply()
	})
	for round := range uint64(2 * settle) {
		p.write("n", 0, 1, 2*round+7)
		p.spoolCut()
		u, err := p.TakeSpooled(Taking{})(bg)
		must(t, err)
		_, err = p.Commit(bg, u, CommitOptions{})
		must(t, err)
		p.compact()
	}
	if n := reads.Load(); n == 0 || n > frames/4 {
		t.Errorf("it made %d requests for %d frames", n, frames)
	}
	must(t, differs(p.all, p.Head().Latest().Manifest, p.now))
	if _, err := os.Stat(filepath.Join(filepath.Dir(p.spoolDir), "prefetched")); err == nil {
		t.Error("the cache is left")
	}
}
