package memory

import (
	"math/rand/v2"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

func TestRegionsAreOpenOnlyWhileTheyAreHot(t *testing.T) {
	const mib = 1 << 20
	data, random := page.Ranges{{Start: page.Size, End: 512 * mib}}, rand.New(rand.NewPCG(1, 2))
	var h heat
	for _, step := range []struct {
		name        string
		span        uint64 // the MiB in which it writes
		share       float64
		least, most uint64 // MiB open afterwards
	}{
		{"filling", 512, 1, 0, 0},
		{"scattered", 512, 0.01, 0, 0},
		{"a nursery", 16, 1, 15, 16},
		{"half of the nursery", 16, 0.4, 0, 4},
		{"hot", 512, 0.7, 495, 512},
		{"still hot", 512, 0.7, 495, 512},
		{"hot in a half", 256, 0.7, 240, 256},
		{"cool", 512, 0.005, 0, 4},
	} {
		var written page.Ranges
		for at := data[0].Start; at < step.span*mib; at += page.Size {
			if random.Float64() < step.share {
				written = written.Append(page.Range{Start: at, End: at + page.Size})
			}
		}
		h.copied = written.Union(h.open)
		if got, want := h.estimate(h.copied), written.Len(); got > want+want/8+4*mib || want > got+got/8+4*mib {
			t.Errorf("%s: %d MiB were written, and %d estimated", step.name, want/mib, got/mib)
		}
		if h.next(data, nil); h.open.Len() < step.least*mib || h.open.Len() > step.most*mib {
			t.Errorf("%s: %d MiB are open", step.name, h.open.Len()/mib)
		}
	}
}
