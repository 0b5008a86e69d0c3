package replicator

import (
	"context"
	"slices"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
)

// This file lets a group split on a node that lacks the room for two copies of its child's blobs. Each then passes from the parent to the child.

// filedUnder returns the group that has a blob of another here: that one, or the child that it has passed it to.
func (k *Keeper) filedUnder(group int, e catalog.Extent) int {
	if last := k.Host.Report(group).Split; last.Lending && !k.BlobDir.Has(group, e) && k.BlobDir.Has(group+last.Groups/2, e) {
		return group + last.Groups/2
	}
	return group
}

// inherits reports whether a group's parent has a blob here that the group lacks.
func (k *Keeper) inherits(group int, w want) bool {
	parent, ok := k.Store.Parent(group)
	return ok && k.BlobDir.Has(parent, w.Extent)
}

// takeOver gives a group its parent's copy of a blob. It needs room for only one at a time, which comes from the reserve.
func (k *Keeper) takeOver(ctx context.Context, group int, w want) error {
	k.takingOver.Lock()
	defer k.takingOver.Unlock()
	err := k.fetch(ctx, group, w, blobdir.Swap)
	if parent, ok := k.Store.Parent(group); ok && err == nil {
		k.remove(parent, w.Blob)
	}
	return err
}

// noteIndependent records whether a new group has all that it can get from its parent here.
func (k *Keeper) noteIndependent(group int) {
	parent, ok := k.Store.Parent(group)
	_, independent := k.Ledger.Missing(group)
	if ok && k.Store.Arbiter(group) == k.Node {
		files, err := k.BlobDir.List(parent)
		independent = err == nil && len(files) == 0
	}
	independent = ok && independent && !slices.ContainsFunc(k.Ledger.wants(group), func(w want) bool { return k.inherits(group, w) })
	k.Ledger.with(group, func(a *account) { a.independent = independent })
}

// Independent reports whether a new group would lose no copy here if its parent released its blobs.
func (l *Ledger) Independent(group int) (independent bool) {
	l.with(group, func(a *account) { independent = a.independent })
	return independent
}
