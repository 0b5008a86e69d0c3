package memory

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A signal's frame has the registers that its handler returns to. It can lie anywhere in memory, as a handler may switch
// stacks. But the kernel aligns it, so that RIP, the flags and the segments are the last three words of a cache line.
const (
	frameAlignment, frameRip, frameSegments = 64, 40, 56
	userSegments                            = 0x2b<<48 | 0x33
)

// eachFrame calls f with the offset of RIP in each frame of whole pages. Some may be left over from handlers that have returned.
func eachFrame(pages []byte, f func(at int)) {
	for line := 0; line+frameAlignment <= len(pages); line += frameAlignment {
		if binary.LittleEndian.Uint64(pages[line+frameSegments:]) == userSegments {
			f(line + frameRip)
		}
	}
}

// FrameReturns returns where the handlers go back to whose frames are in words, which were read from that address.
func FrameReturns(words []byte, address uint64) (rips []uint64) {
	pages := append(make([]byte, address%frameAlignment), words...)
	eachFrame(pages, func(at int) { rips = append(rips, binary.LittleEndian.Uint64(pages[at:])) })
	return rips
}

// framePages has the pages, of any space, in which a frame has been staged that may return into a vDSO of unknown form.
// A restore looks at those at once, as the program already runs when it loads the rest on demand. The zero value is empty.
type framePages struct {
	mu      sync.Mutex
	returns map[uint64]page.Range // The bounds of the addresses that a page's frames return to.
}

var knownForm = sync.OnceValue(func() bool {
	image, _ := tracee.VDSO() // A cut reports that.
	return hasBothReadings(findRetries(image))
})

// note takes whole pages.
func (f *framePages) note(pages []byte, address uint64) {
	if knownForm() && !unknownForm {
		return
	}
	eachFrame(pages, func(at int) {
		rip, where := binary.LittleEndian.Uint64(pages[at:]), page.Floor(address+uint64(at))
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.returns == nil {
			f.returns = map[uint64]page.Range{}
		}
		r := cmp.Or(f.returns[where], page.Range{Start: rip})
		f.returns[where] = page.Range{Start: min(r.Start, rip), End: max(r.End, rip+1)}
	})
}

// into forgets the pages that lead into none of the vDSOs, and returns the others.
func (f *framePages) into(vdsos page.Ranges) (pages page.Ranges) {
	maps.DeleteFunc(f.returns, func(_ uint64, r page.Range) bool { return !vdsos.Meets(r) })
	for _, at := range slices.Sorted(maps.Keys(f.returns)) {
		pages = pages.Append(page.Range{Start: at, End: at + page.Size})
	}
	return pages
}

// load reads those of a cut.
func (f *framePages) load(ctx context.Context, s *State, src page.Source) error {
	if len(s.Frames) == 0 {
		return nil
	}
	return parallel.All(len(s.Spaces), func(i int) error {
		return src.Space(s.Spaces[i].Space).Load(ctx, s.Frames, func(p []byte, off uint64) error {
			f.note(p, off)
			return nil
		})
	})
}

func (s *State) vdsos() page.Ranges {
	var vdsos []page.Range
	for _, space := range s.Spaces {
		vdsos = append(vdsos, spans(space.Mappings, func(m *Mapping) bool { return isVDSOCode(*m) })...)
	}
	return page.Normalize(vdsos)
}

// sightings has the addresses in a vDSO of unknown form that the frames return to which a restore has loaded so far. Forks
// share pages, of which only one loads each, so all spaces have one list.
type sightings struct {
	page.Source
	vdsos page.Ranges
	mu    sync.Mutex
	rips  []uint64
}

func newSightings(s *State, src page.Source) *sightings {
	return &sightings{Source: src, vdsos: s.vdsos()}
}

func (s *sightings) Space(name string) page.Space { return sightedSpace{s.Source.Space(name), s} }

// all returns none for a nil list.
func (s *sightings) all() []uint64 {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.rips)
}

type sightedSpace struct {
	page.Space
	seen *sightings
}

func (s sightedSpace) Load(ctx context.Context, want page.Ranges, put func(p []byte, off uint64) error) error {
	return s.Space.Load(ctx, want, func(p []byte, off uint64) error {
		eachFrame(p, func(at int) {
			if rip := binary.LittleEndian.Uint64(p[at:]); s.seen.vdsos.Contains(rip) {
				s.seen.mu.Lock()
				defer s.seen.mu.Unlock()
				s.seen.rips = append(s.seen.rips, rip)
			}
		})
		return put(p, off)
	})
}

// RepeatingReadings returns src with each signal frame sent back that would add the new sandbox's offset to the old host's time, by the
// result of [ClockRetries]. That is done as the pages are loaded. They do not count as changed, since the next restore does the same.
func (s *State) RepeatingReadings(src page.Source, retries map[uint64]uint64) page.Source {
	r := repeatingSource{src, retries, map[string]uint64{}}
	for _, space := range s.Spaces {
		if i := slices.IndexFunc(space.Mappings, isVDSOCode); i >= 0 && len(retries) > 0 {
			r.starts[space.Space] = space.Mappings[i].Start
		}
	}
	return r
}

type repeatingSource struct {
	page.Source
	retries map[uint64]uint64
	starts  map[string]uint64 // Of the vDSO in each space.
}

func (r repeatingSource) Space(name string) page.Space {
	if start, ok := r.starts[name]; ok {
		return repeatingSpace{r.Source.Space(name), r.retries, start}
	}
	return r.Source.Space(name)
}

type repeatingSpace struct {
	page.Space
	retries map[uint64]uint64
	start   uint64
}

func (r repeatingSpace) Read(ctx context.Context, p []byte, off uint64) error {
	err := r.Space.Read(ctx, p, off)
	if mended := r.mend(p); mended != nil {
		copy(p, mended)
	}
	return err
}

func (r repeatingSpace) Load(ctx context.Context, want page.Ranges, put func(p []byte, off uint64) error) error {
	return r.Space.Load(ctx, want, func(p []byte, off uint64) error {
		if mended := r.mend(p); mended != nil {
			p = mended
		}
		return put(p, off)
	})
}

// mend returns a changed copy of pages, which may be a cache's, or nil if they have no such frame.
func (r repeatingSpace) mend(pages []byte) (mended []byte) {
	eachFrame(pages, func(at int) {
		if to, ok := r.retries[binary.LittleEndian.Uint64(pages[at:])-r.start]; ok {
			if mended == nil {
				mended = bytes.Clone(pages)
			}
			binary.LittleEndian.PutUint64(mended[at:], r.start+to)
		}
	})
	return mended
}
