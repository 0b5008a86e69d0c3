package memory

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/base/page"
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

// sightings has the addresses in a vDSO of unknown form that the frames return to which a restore has loaded so far. Forks
// share pages, of which only one loads each, so all spaces have one list.
type sightings struct {
	page.Source
	vdsos page.Ranges
	mu    sync.Mutex
	rips  []uint64
}

func newSightings(s *State, src page.Source) *sightings {
	var vdsos []page.Range
	for _, space := range s.Spaces {
		vdsos = append(vdsos, spans(space.Mappings, func(m *Mapping) bool { return isVDSOCode(*m) })...)
	}
	return &sightings{Source: src, vdsos: page.Normalize(vdsos)}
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
