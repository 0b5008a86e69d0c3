package memory

import (
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/cputime"
)

// WipedOnFork returns the memory that a program has put under MADV_WIPEONFORK, as far as a cut saves it.
func WipedOnFork(mappings []Mapping) page.Ranges {
	return spans(mappings, func(m *Mapping) bool { return m.Flags&(WipeOnFork|Droppable) == WipeOnFork }).Subtract(cputime.Places)
}
