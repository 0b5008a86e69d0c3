package data

import (
	"errors"
	"maps"
	"slices"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
)

// This file lets a node whose disk has no room at all give back that of deleted blobs. It cannot log their deletions, so it asks the others.

// Shed deletes the blobs that their groups can never need again, if the node is stuck for lack of room.
func (svc *Service) Shed() {
	me := svc.local.Self.ID
	for _, group := range svc.local.Host.Groups() {
		if f := svc.view.FillOf(me); !svc.local.Host.Benched(group) || !blobdir.Swamped(f.Used, f.Free) || svc.view.Roster().Splitting {
			continue
		}
		if err := svc.shed(group); err != nil && svc.local.Ctx.Err() == nil {
			svc.local.Log.Warn("cannot tell which blobs have been deleted", "group", group, "err", err)
		}
	}
}

func (svc *Service) shed(group int) error {
	files, err := svc.blobs.List(group)
	if err != nil || len(files) == 0 {
		return err
	}
	// A closed group refuses a client. It may have gone back in time, and need blobs that it does not list.
	a, err := svc.ask(AsClient(svc.local.Ctx), question{Group: group, Blobs: slices.Collect(maps.Keys(files))})
	for _, blob := range a.Dead {
		err = errors.Join(err, svc.blobs.Remove(group, blob))
	}
	return err
}

// deadAmong returns those of some blobs that no object holds, or ever can.
func deadAmong(v catalog.View, blobs []catalog.Ticket) (dead []catalog.Ticket, _ error) {
	for _, blob := range blobs {
		needed, err := v.Needs(blob)
		void, failed := v.Void(blob)
		if err = errors.Join(err, failed); err != nil {
			return nil, err
		} else if void && !needed {
			dead = append(dead, blob)
		}
	}
	return dead, nil
}
