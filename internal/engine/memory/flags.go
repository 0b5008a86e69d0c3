package memory

import "github.com/stet-run/stet/internal/base/page"

// Without an inspector only smaps shows a mapping's flags, and it visits every page to do so. Up to
// these sizes that takes about 3 ms, and is done in the pause.
const (
	smallResident = 96 << 20
	smallMappings = 512
)

func small(vmas []vma) bool { return len(vmas) <= smallMappings && resident(vmas) <= smallResident }

func resident(vmas []vma) (n uint64) {
	for i := range vmas {
		n += vmas[i].resident
	}
	return n
}

// binding flags change what a program computes. The others are advice.
const binding = GrowsDown | DontFork | WipeOnFork | Sealed | Droppable

// inferFlags gives the mappings of a cut their flags from listings taken just
// before and just after it. It reports false if these disagree on a binding
// flag, so that the value at the cut is unknown.
//
// A mapping that only one listing has takes its flags from that one. A mapping
// that came and went between them keeps the flags that it has.
func inferFlags(cut, before, after []vma) bool {
	for i := range cut {
		v, known := &cut[i], false
		for _, listing := range [...][]vma{before, after} {
			for _, w := range overlapping(listing, v.span()) {
				if !v.sameMemory(&w) {
					continue
				}
				if known && (v.Flags^w.Flags)&binding != 0 {
					return false
				}
				v.Flags, v.Key, v.obstacle, known = w.Flags, w.Key, w.obstacle, true
			}
		}
	}
	return true
}

func (v *vma) sameMemory(w *vma) bool {
	return v.Kind == w.Kind && v.dev == w.dev && v.inode == w.inode &&
		(v.Kind == Anonymous || v.Start-v.Offset == w.Start-w.Offset)
}

func flagged(vmas []vma, flags Flags) page.Ranges {
	return spansOf(vmas, func(v *vma) bool { return v.Flags&flags != 0 })
}
