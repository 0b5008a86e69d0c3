package memory

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/shmem"
)

// NeedsFormat4 reports whether an earlier engine may fail to restore s with those objects, or give it too little memory.
func (s *State) NeedsFormat4(shared *shmem.State) bool {
	return s.Extra > 0 && s.Excess > 0 || s.hasOddAttachment(shared) || s.mayNeedTooManyPlots() || s.protectsVDSO()
}

// protectsVDSO reports whether a program has changed the protection of its vDSO.
func (s *State) protectsVDSO() bool {
	return slices.ContainsFunc(s.Spaces, func(as AddressSpace) bool {
		return slices.ContainsFunc(as.Mappings, func(m Mapping) bool {
			return m.Kind == Special && isVDSOCode(m) && m.Prot != unix.PROT_READ|unix.PROT_EXEC
		})
	})
}

// hasOddAttachment reports whether an attachment could not be cut from its whole segment at spare addresses.
func (s *State) hasOddAttachment(shared *shmem.State) bool {
	sizes := map[int32]uint64{}
	for _, o := range shared.Objects {
		if o.Segment != nil {
			sizes[o.Segment.ID] = page.Ceil(o.Size)
		}
	}
	for i := 0; i < len(s.Spaces) && len(sizes) > 0; i++ {
		mappings, largest := s.Spaces[i].Mappings, uint64(0)
		for n := range mappings {
			if m := &mappings[n]; m.Kind == Segment {
				if largest = max(largest, sizes[m.Segment]); m.origin().End > sizes[m.Segment] {
					return true
				}
			}
		}
		if largest > 0 && largest > surelySpare(spans(mappings, nil)) {
			return true
		}
	}
	return false
}

// mayNeedTooManyPlots reports whether relatives have over mostPlots private mappings of different origins.
func (s *State) mayNeedTooManyPlots() bool {
	members, total := map[uint64]int{}, 0
	for i := range s.Spaces {
		members[s.Spaces[i].Layout.StartStack]++
		total += len(s.Spaces[i].Mappings)
	}
	if total <= 2*mostPlots { // A plot is for two mappings at least.
		return false
	}
	origins := map[[3]uint64]bool{}
	for i := range s.Spaces {
		as := &s.Spaces[i]
		for n := range as.Mappings {
			if m := &as.Mappings[n]; m.Kind.private() && members[as.Layout.StartStack] > 1 {
				origins[[3]uint64{as.Layout.StartStack, uint64(m.File), m.origin().Start}] = true
			}
		}
	}
	return len(origins) > mostPlots
}
