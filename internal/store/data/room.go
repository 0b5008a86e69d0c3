package data

import (
	"context"
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

// The shares of a node's room in use from which the store is [blob.Short] and [blob.Scarce] of it.
const shortFrom, scarceFrom = 0.75, blobdir.ScarceFrom

// The whole store's room is left out of one measurement for each nodesPerSkip nodes, so that its cost does not grow with them. Their news is far older anyway.
const nodesPerSkip = 32

// MeasureRoom notes how full this node is, and the store. Workers has the accounts of those that share its disk.
func (svc *Service) MeasureRoom(workers []room.Account) {
	owed := svc.owed() // First, so that a copy which arrives meanwhile is not missed.
	blobs, free, err := svc.blobs.Room()
	if err != nil {
		return // Writes report it.
	}
	used := blobs + int64(svc.local.DB.Metrics().DiskSpaceUsage())
	mine := member.Fill{Share: float64(used) / float64(used+max(free, 0)), Full: !svc.blobs.Takes(0), Used: used, Free: free, Owed: owed, Deferred: svc.keeper.Deferred(), Apart: svc.blobs.Shards().Used() + svc.shards.Owed()}
	// Workers refuse their actors' writes long before the disk is full, and collection takes seconds. So history and dead bytes
	// go once the workers have less to spare than all replicas take, which may all lie on that disk.
	if slices.ContainsFunc(workers, func(a room.Account) bool { return a.Spare < roster.Copies*used }) {
		mine.Share = max(mine.Share, shortFrom)
	}
	mine.Dead = svc.blobs.Shards().Dead()
	svc.view.SetFill(mine)
	if svc.skips--; svc.skips >= 0 {
		return
	}
	svc.skips = len(svc.view.Roster().Members) / nodesPerSkip
	svc.vacancy.Store(svc.measureVacancy(mine, blobs+owed))

	worst, left := svc.fullestGroup(), blob.Ample
	if worst >= scarceFrom {
		left = blob.Scarce
	} else if worst >= shortFrom {
		left = blob.Short
	}
	svc.room.Store(int32(left))
}

func (svc *Service) owed() int64 { return svc.keeper.Owed() + svc.shards.Owed() }

// fullestGroup returns the share in use of the fullest node that some group needs, to take data. So one full node does not speak
// for the store while its groups' others answer. Those whose disks are stuck or swamped count only if most of the store's are.
func (svc *Service) fullestGroup() (worst float64) {
	r, shares, sound := svc.view.Roster(), map[roster.NodeID]float64{}, map[roster.NodeID]float64{}
	for _, m := range r.Members {
		if f := svc.view.FillOf(m.ID); svc.local.Mesh.Alive(m.ID) && !m.Leaving {
			if shares[m.ID] = f.Share; !svc.view.Stuck(m.ID) && !blobdir.Swamped(f.Used, f.Free) {
				sound[m.ID] = f.Share
			}
		}
	}
	if 2*len(sound) > len(shares) {
		shares = sound
	}
	var known []float64
	for _, holders := range svc.seatingOf(r).holders {
		known = known[:0]
		for _, node := range holders {
			if share, ok := shares[node]; ok {
				known = append(known, share)
			}
		}
		if slices.Sort(known); len(known) >= catalog.MinCopies {
			worst = max(worst, known[catalog.MinCopies-1])
		}
	}
	return worst
}

// Compact frees the dead parts of segments, more eagerly on a disk that is short of room.
func (svc *Service) Compact() {
	policy := blobdir.Thrifty
	if mine := svc.view.FillOf(svc.local.Self.ID); mine.Full && svc.view.Roster().Splitting {
		policy = blobdir.Thorough
	} else if mine.Share >= shortFrom {
		policy = blobdir.Eager
	}
	if err := svc.blobs.Compact(svc.local.Ctx, policy); err != nil {
		svc.local.Log.Warn("cannot compact segments", "err", err)
	}
}

// smallGrowth is by how much a conditional put may always grow the metadata. A lease or a guard is no larger.
const smallGrowth = 512

// checkRoom refuses data that would lie in a group's metadata, and so in the reserve of its full disks.
// A put with a condition, as of a head, may grow until they are swamped. The rest of the reserve is for Pebble's logs and compactions.
func (svc *Service) checkRoom(ctx context.Context, group int, put *catalog.Command) error {
	conditional := put.Condition != catalog.Condition{}
	full := func(node roster.NodeID) bool {
		f := svc.view.FillOf(node)
		return f.Full && (!conditional || blobdir.Swamped(f.Used, f.Free))
	}
	if len(slices.DeleteFunc(svc.view.Roster().BlobHolders(group), full)) >= catalog.MinCopies {
		return nil
	}
	if !conditional {
		return catalog.ErrFull
	} else if put.Object.Size <= smallGrowth {
		return nil
	}
	old, err := svc.Get(ctx, put.Key)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return err
	} else if put.Object.Size > int64(len(old.Inline))+smallGrowth {
		return catalog.ErrFull
	}
	return nil
}
