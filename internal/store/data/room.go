package data

import (
	"slices"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

// The shares of a node's room in use from which the store is [blob.Short] and [blob.Scarce] of it.
const shortFrom, scarceFrom = 0.75, 0.85

// MeasureRoom notes how full this node is, and the fullest that answers. One whose disk is stuck or swamped counts only if most are.
func (svc *Service) MeasureRoom() {
	owed := svc.keeper.Owed() // First, so that a copy which arrives meanwhile is not missed.
	blobs, free, err := svc.blobs.Room()
	if err != nil {
		return // Writes report it.
	}
	used := blobs + int64(svc.local.DB.Metrics().DiskSpaceUsage())
	mine := member.Fill{Share: float64(used) / float64(used+max(free, 0)), Full: !svc.blobs.Takes(0), Used: used, Free: free, Owed: owed}
	svc.vacancy.Store(svc.measureVacancy(mine, blobs+owed))
	svc.view.SetFill(mine)

	worst, room := 0.0, blob.Ample
	members := slices.DeleteFunc(slices.Clone(svc.view.Roster().Members), func(m roster.Member) bool { return !svc.local.Mesh.Alive(m.ID) || m.Leaving })
	faulty := func(m roster.Member) bool {
		f := svc.view.FillOf(m.ID)
		return svc.view.Stuck(m.ID) || blobdir.Swamped(f.Used, f.Free)
	}
	if sound := slices.DeleteFunc(slices.Clone(members), faulty); 2*len(sound) > len(members) {
		members = sound
	}
	for _, m := range members {
		worst = max(worst, svc.view.FillOf(m.ID).Share)
	}
	if worst >= scarceFrom {
		room = blob.Scarce
	} else if worst >= shortFrom {
		room = blob.Short
	}
	svc.room.Store(int32(room))
}

// Compact frees the dead parts of segments, more eagerly on a disk that is short of room.
func (svc *Service) Compact() {
	policy := blobdir.Thrifty
	if svc.view.FillOf(svc.local.Self.ID).Share >= shortFrom {
		policy = blobdir.Eager
	}
	if err := svc.blobs.Compact(svc.local.Ctx, policy); err != nil {
		svc.local.Log.Warn("cannot compact segments", "err", err)
	}
}

// checkRoom refuses data that would lie in a group's metadata, and so in the reserve of its full disks.
func (svc *Service) checkRoom(group int) error {
	full := func(node roster.NodeID) bool { return svc.view.FillOf(node).Full }
	if len(slices.DeleteFunc(slices.Clone(svc.view.Roster().Holders(group)), full)) < catalog.MinCopies {
		return catalog.ErrFull
	}
	return nil
}
