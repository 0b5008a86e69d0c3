package engine

import (
	"cmp"
	"errors"
)

// CrossCheck makes every other cut also read the tree without any shortcut, and fail if the two differ.
// It is for tests, which set it before their first cut.
var CrossCheck bool

// crossCheck compares a capture with one that takes no shortcut, if that is asked for. Every
// other cut goes without, since that stops the sleepers and so changes what the next one meets.
func (c *cutter) crossCheck(p *pause, k *capture) error {
	if !CrossCheck || c.cuts%2 == 1 || k.Tasks.Debugged() {
		return nil
	}
	err := errors.Join(k.pages.CrossCheck(), k.Tasks.CrossCheck(p.Group, k.table, c.config.Sandbox))
	return cmp.Or(p.Check(), err)
}
