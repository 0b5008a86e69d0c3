package memory

import (
	"math/rand/v2"
	"testing"

	"github.com/stet-run/stet/internal/base/page"
)

func TestRegionsAreOpenOnlyWhileTheyAreHot(t *testing.T) {
	const mib = 1 << 20
	data, random := page.Ranges{{Start: page.Size, End: 512 * mib}}, rand.New(rand.NewPCG(1, 2))
	var spaces [16]heat // Sentinels are a sample, so the bounds are for the average.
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
		var got, want, open uint64
		for i := range spaces {
			var written page.Ranges
			for at := data[0].Start; at < step.span*mib; at += page.Size {
				if random.Float64() < step.share {
					written = written.Append(page.Range{Start: at, End: at + page.Size})
				}
			}
			h := &spaces[i]
			h.copied = written.Union(h.open)
			got, want = got+h.estimate(h.copied), want+written.Len()
			h.next(data, nil)
			open += h.open.Len()
		}
		const unit = mib * uint64(len(spaces))
		if got, want, open = got/unit, want/unit, open/unit; got > want+want/8+4 || want > got+got/8+4 || open < step.least || open > step.most {
			t.Errorf("%s: %d MiB were written, %d estimated, and %d are open", step.name, want, got, open)
		}
	}
}
