package heads

import (
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/format"
)

func FuzzHeadAndManifest(f *testing.F) {
	stamp, ref := version.Head.Stamp(version.Current), format.Ref{Key: "data/a/1", Length: 9, Sum: 1}
	head, _ := Head{Version: stamp, ID: "a", State: Active, Generation: 1, Kept: []Kept{{Generation: 1, Manifest: ref}}}.encode()
	record, _ := format.EncodeRecord(format.Manifest{Version: stamp, Generation: 1, State: ref, Packs: map[string]format.PackInfo{ref.Key: {Size: 9}}})
	f.Add(head)
	f.Add(record)
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := decodeHead(data); err == nil && (h.Version < 1 || h.Version > version.Head.Stamp(version.Current)) {
			t.Fatalf("accepted version %d", h.Version)
		}
		if err := format.DecodeRecord(data, &format.Manifest{}); err != nil && !errors.Is(err, format.ErrCorrupt) {
			t.Fatalf("unclassified error: %v", err)
		}
	})
}

func TestRepeatedRollbacksKeepBoundedHistory(t *testing.T) {
	for _, step := range []time.Duration{time.Second, 10 * time.Millisecond} {
		now, h := time.Now(), Head{}
		h.Push(Kept{CutAt: now, Name: "start"})
		for range 100 {
			h.hold(1, false, now)
			left, at := h.Generation, now
			h.hold(1, true, now)
			for range 20 {
				now = now.Add(step)
				h.Push(Kept{CutAt: now})
				h.Retire(nil)
			}
			if !h.Undo.keeps(left, at.Add(KeepFor-time.Second)) {
				t.Fatalf("generation %d, which a rollback has left, is not kept for its minute", left)
			}
			if age := now.Sub(h.Kept[1].CutAt); age > 2*KeepFor+step || len(h.Kept) > maxHeld+MaxRecent || len(h.Undo.Earlier) > maxHeld {
				t.Fatalf("the head keeps %d generations, back to %v ago", len(h.Kept), age)
			}
		}
	}
}
