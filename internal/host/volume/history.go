package volume

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// HistorySpace names the space of a generation that says in which order to fetch its blocks. It is only a hint.
const HistorySpace = "volume-history"

// A saved history is mostEarly pairs of a first block and a count, and then units, newest first. Each is a
// little-endian uint32. A count of zero is unused, and units are stored plus one, so that zero ends them.
const (
	historySize = 2 * page.Size
	mostEarly   = 128
	mostRecent  = historySize/4 - 2*mostEarly
	// saveHistoryEvery bounds what it costs to keep a history saved.
	saveHistoryEvery = 10 * time.Second
)

// A history is what the device has been asked for. Goroutines may share it.
type history struct {
	mu sync.Mutex
	// early is the small requests before the first cut: what it takes to mount the volume and open the actor's files.
	early  page.Ranges
	sealed bool
	// recent has the number of the last request for each unit.
	recent   map[uint32]int
	requests int
	savedAt  time.Time
}

// parseHistory returns what to fetch at once, and the units to load first. It takes any bytes.
func parseHistory(saved []byte) (early page.Ranges, recent []uint32) {
	words := make([]uint32, historySize/4)
	_, _ = binary.Decode(saved, binary.LittleEndian, words) // Too few are no history.
	for pair := range slices.Chunk(words[:2*mostEarly], 2) {
		if first, count := uint64(pair[0]), uint64(pair[1]); count > 0 && count*page.Size <= longestEarly {
			early = early.Union(page.Ranges{{Start: first * page.Size, End: (first + count) * page.Size}})
		}
	}
	for _, unit := range words[2*mostEarly:] {
		if unit != 0 {
			recent = append(recent, unit-1)
		}
	}
	return early, recent
}

// longestEarly is ext4's read of the inodes around one.
const longestEarly = 256 << 10

func newHistory(recent []uint32) *history {
	h := &history{recent: map[uint32]int{}}
	for i, unit := range recent {
		h.recent[unit] = -i
	}
	return h
}

func (h *history) note(r page.Range) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.sealed && len(h.early) < mostEarly && r.Len() <= longestEarly && !slices.Contains(h.early, r) {
		h.early = append(h.early, r)
	}
	h.requests++
	for unit := r.Start / fetchUnit; unit*fetchUnit < r.End; unit++ {
		h.recent[uint32(unit)] = h.requests
	}
	if len(h.recent) > 2*mostRecent {
		for _, unit := range h.newestLocked()[mostRecent:] {
			delete(h.recent, unit)
		}
	}
}

func (h *history) newestLocked() []uint32 {
	return slices.SortedFunc(maps.Keys(h.recent), func(a, b uint32) int { return cmp.Or(cmp.Compare(h.recent[b], h.recent[a]), cmp.Compare(a, b)) })
}

// seal ends what counts as early, and reports whether it is time to save the history.
func (h *history) seal() (due bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sealed = true
	return time.Since(h.savedAt) >= saveHistoryEvery
}

func (h *history) save() []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.savedAt = time.Now()
	words := make([]uint32, historySize/4)
	for i, r := range h.early {
		words[2*i], words[2*i+1] = uint32(r.Start/page.Size), uint32(r.Len()/page.Size)
	}
	newest := h.newestLocked()
	for i, unit := range newest[:min(len(newest), mostRecent)] {
		words[2*mostEarly+i] = unit + 1
	}
	saved, _ := binary.Append(nil, binary.LittleEndian, words) // It fails only for other types.
	return saved
}
