package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
	"github.com/stet-run/stet/internal/store/shards"
	"github.com/stet-run/stet/internal/store/trust"
)

// This file finds the objects whose bytes no node has, and deletes them.

// assess adds to a census's damage the groups that have a quorum, and have lost an object.
func (svc *Service) assess(ctx context.Context, c census) (Damage, error) {
	d, err := c.damage()
	// Copies tell of a backup, and only the pulse could tell whether the other disks are snapshots from its time.
	all := d.Copies && d.Survivors[svc.view.GroupOf(svc.data.OwnKey(recovery.PulseKey))] != ""
	for g := 0; g < d.Groups && err == nil; g++ {
		var lost []string
		if d.Survivors[g] != "" || slices.Contains(d.Unborn, g) {
			continue
		} else if all {
			d.Survivors[g] = c.longest(g).Member.Name
			continue
		}
		if lost, err = svc.lostStripes(ctx, c, g); err == nil && len(lost) == 0 {
			lost, err = svc.lostCopies(ctx, c, g)
		}
		if len(lost) > 0 {
			d.Survivors[g], d.Stripes = c.longest(g).Member.Name, d.Stripes+1
		}
	}
	return d, err
}

// lostStripes returns the keys of a group's objects that have too few shards left.
func (svc *Service) lostStripes(ctx context.Context, c census, group int) (keys []string, err error) {
	if shards.InUse(svc.view.Roster()) {
		err = svc.local.Client.Call(ctx, c.newest(group).Member.Addr, LostPath, group, &keys)
	}
	return keys, err
}

// dropLost deletes the objects of a group that need a blob which neither its replicas nor its parent's have.
// It fails until the group has all its replicas again, since a new one may have kept the blobs of an old one.
func (svc *Service) dropLost(ctx context.Context, group int) error {
	c, err := svc.takeCensus(ctx)
	if err != nil {
		return err
	}
	holders := c.present(c.newest(group).Reports[group].Seats.All())
	if len(holders) < roster.Copies || slices.ContainsFunc(svc.view.Roster().Holders(group), func(node roster.NodeID) bool {
		return !slices.ContainsFunc(holders, func(a trust.Account) bool { return a.Member.ID == node })
	}) {
		return errors.New("it has too few replicas")
	}
	lost, err := svc.lostCopies(ctx, c, group)
	if err != nil {
		return err
	}
	if shards.InUse(svc.view.Roster()) {
		if err := svc.local.Client.Call(ctx, c.newest(group).Member.Addr, shards.RelocatePath, group, nil); err != nil {
			return err
		}
	}
	coded, err := svc.lostStripes(ctx, c, group)
	if err != nil {
		return err
	}
	for _, key := range append(lost, coded...) {
		svc.local.Log.Error("deleting an object whose bytes are lost", "key", key[1:])
		if err := svc.data.PutWord(ctx, droppedPrefix+key[1:], ""); err != nil {
			return err
		}
		if err := svc.data.Commit(ctx, group, catalog.Command{Op: catalog.Delete, Key: key}); err != nil {
			return err
		}
	}
	return nil
}

// droppedPrefix begins a note for each object that the recovery under way has deleted, so that a repetition names it too.
const droppedPrefix = "recovery-dropped/"

// dropped returns, in order and as BUCKET/KEY, the objects that have such a note.
func (svc *Service) dropped(ctx context.Context) (keys []string, err error) {
	notes := catalog.Query{Prefix: svc.data.OwnKey(droppedPrefix), Limit: 1000}
	for page := (catalog.Page{More: true}); page.More; {
		if page, err = svc.data.List(ctx, notes); err != nil {
			return nil, err
		}
		for _, note := range page.Entries {
			notes.After, keys = note.Key, append(keys, strings.TrimPrefix(note.Key, notes.Prefix))
		}
	}
	return keys, nil
}

func (svc *Service) forgetDropped(ctx context.Context) error {
	keys, err := svc.dropped(ctx)
	for _, key := range keys {
		if err := svc.data.Do(ctx, catalog.Command{Op: catalog.Delete, Key: svc.data.OwnKey(droppedPrefix + key)}); err != nil {
			return err
		}
	}
	return err
}

// lostCopies returns the keys of a group's objects that need a blob which neither its replicas nor its parent's have.
// A replica that cannot say fails it, unless the others have everything.
func (svc *Service) lostCopies(ctx context.Context, c census, group int) ([]string, error) {
	lent, unsure := svc.lentTo(ctx, c, group) // First, as a parent gives its blobs up once the child has them.
	holders := c.present(c.newest(group).Reports[group].Seats.All())
	slices.SortFunc(holders, func(a, b trust.Account) int { return cmp.Compare(b.Reports[group].Index, a.Reports[group].Index) })
	var lost map[string]string
	// A blob may pass from a node that has yet to be asked to one that has been, and the first then give up its seat.
	for _, holder := range slices.Concat(holders, holders) {
		var lacking map[string]string
		if err := svc.local.Client.Call(ctx, holder.Member.Addr, LackingPath, group, &lacking); err != nil {
			unsure = fmt.Errorf("%s cannot say what it has of group %d: %s", holder.Member.Name, group, err.Error())
			continue
		}
		if lost == nil {
			lost = lacking
		}
		if maps.DeleteFunc(lost, func(blob, _ string) bool { return lacking[blob] == "" || lent[blob] }); len(lost) == 0 {
			return nil, nil
		}
	}
	if unsure != nil {
		return nil, unsure
	}
	return slices.Compact(slices.Sorted(maps.Values(lost))), nil
}

// lentTo returns the blobs that a new group can still copy from its parent, whose nodes need not be its own.
func (svc *Service) lentTo(ctx context.Context, c census, group int) (map[string]bool, error) {
	lent := map[string]bool{}
	parent, ok := svc.view.Parent(group)
	if !ok {
		return lent, nil
	}
	holders := c.present(c.newest(parent).Reports[parent].Seats.All())
	for _, holder := range slices.Concat(holders, holders) {
		var held []string
		if err := svc.local.Client.Call(ctx, holder.Member.Addr, HeldPath, parent, &held); err != nil {
			return nil, err
		}
		for _, blob := range held {
			lent[blob] = true
		}
	}
	return lent, nil
}
