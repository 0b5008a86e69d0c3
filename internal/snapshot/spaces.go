package snapshot

import (
	"maps"
	"slices"
)

// Spaces returns the names of the generation's spaces, in order.
func (g *Generation) Spaces() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.index)), isPatches)
}
