package member

import (
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// GroupOf returns the group that has a key, as far as this node knows.
func (v *View) GroupOf(key string) int { return catalog.GroupOf(key, v.Groups()) }

func (v *View) unsplit(r *roster.Roster) []int { return nil }
