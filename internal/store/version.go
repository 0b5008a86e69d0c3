package store

import (
	"errors"
	"strconv"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// raiseVersion gives the store the lowest of its members', as far as the cluster's has risen. One that no controller has used waits for none.
func (n *node) raiseVersion() {
	ctx, r := n.local.Ctx, n.view.Roster()
	if uint32(r.Lowest()) <= r.Level || !n.registrar.Steward() {
		return
	}
	limit := version.Current
	if _, err := n.data.Get(ctx, n.data.OwnKey(format.SerialKey)); !errors.Is(err, catalog.ErrNotFound) {
		o, _ := n.data.Get(ctx, n.data.OwnKey(version.Key)) // The next round tries again.
		told, _ := strconv.ParseUint(string(o.Inline), 10, 32)
		limit = version.Of(uint32(told))
	}
	if r.Raised(limit) != nil {
		_ = n.registrar.Amend(ctx, func(r *roster.Roster) (*roster.Roster, error) { return r.Raised(limit), nil })
	}
}
