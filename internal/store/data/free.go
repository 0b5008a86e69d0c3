package data

import (
	"maps"
	"math"
	"slices"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file works out how many more bytes the whole store takes. Clients share out the last of its room by that.

// gossipLag is for how many of this node's measurements another's news may be on its way.
const gossipLag = 8

// A vacancy is the store's free room at one measurement.
type vacancy struct {
	// free is for objects, before replication, and scale the bytes of those for each byte here.
	free, scale float64
	// blobs has what this node's took, with those that it lacked, at that measurement, and at those before it.
	blobs []int64
}

// measureVacancy returns the room of the group that has least. A group takes data while enough of its nodes that answer do.
func (svc *Service) measureVacancy(mine member.Fill, blobs int64) *vacancy {
	r, v := svc.view.Roster(), &vacancy{blobs: []int64{blobs}}
	if last := svc.vacancy.Load(); last != nil {
		v.blobs = append(v.blobs, last.blobs[:min(len(last.blobs), gossipLag)]...)
	}
	fills := map[roster.NodeID]member.Fill{}
	for _, m := range r.Members {
		if svc.local.Mesh.Alive(m.ID) {
			fills[m.ID] = svc.view.FillOf(m.ID)
		}
	}
	fills[svc.local.Self.ID] = mine
	v.free, v.scale = leastFree(svc.seatingOf(r).holders, fills, svc.local.Self.ID, blobs-slices.Min(v.blobs))
	if free, scale := svc.shards.Capacity(); free > v.free {
		v.free, v.scale = free, scale
	}
	return v
}

// scalesOf returns, for each node that has a seat, the bytes of objects for each byte there.
func scalesOf(groups [][]roster.NodeID) map[roster.NodeID]float64 {
	scales := map[roster.NodeID]float64{}
	for _, node := range slices.Concat(groups...) {
		scales[node]++
	}
	for node, seats := range scales {
		scales[node] = float64(len(groups)) / seats
	}
	return scales
}

// leastFree returns the free room, which is infinite if it is unknown, and its scale at node me. That has lately taken so many bytes,
// and the others are taken to have done the same if their news says that they hold less.
func leastFree(groups [][]roster.NodeID, fills map[roster.NodeID]member.Fill, me roster.NodeID, lately int64) (least, scale float64) {
	scales := scalesOf(groups)
	whole := func(node roster.NodeID, bytes int64) float64 { return float64(bytes) * scales[node] }
	least = math.Inf(1)
	for _, holders := range groups {
		var free []float64
		for _, node := range holders {
			if f, known := fills[node]; known {
				untold := min(max(0, whole(me, fills[me].Used+fills[me].Owed)-whole(node, f.Used+f.Owed)), whole(me, lately))
				free = append(free, f.Room()*scales[node]-untold)
			}
		}
		if slices.Sort(free); len(free) >= catalog.MinCopies {
			least = min(least, free[len(free)-catalog.MinCopies])
		}
	}
	return least, whole(me, 1)
}

// mustSpare returns the room that each node of a group must keep, for the store to keep leave. The nodes judge that as they take a copy,
// as news of them is too slow for uploads that arrive together.
func (svc *Service) mustSpare(group int, leave int64) map[roster.NodeID]int64 {
	if leave <= 0 {
		return nil
	}
	groups, fills := svc.seatingOf(svc.view.Roster()).holders, map[roster.NodeID]member.Fill{}
	for _, node := range groups[group] {
		if svc.local.Mesh.Alive(node) {
			fills[node] = svc.view.FillOf(node)
		}
	}
	return shareOut(leave, groups[group], scalesOf(groups), fills)
}

// shareOut is mustSpare. A node that has less room than those by which the group goes is asked for that much less, so that one full disk refuses nobody.
func shareOut(leave int64, holders []roster.NodeID, scales map[roster.NodeID]float64, fills map[roster.NodeID]member.Fill) map[roster.NodeID]int64 {
	rooms, spare := map[roster.NodeID]float64{}, map[roster.NodeID]int64{}
	for node, f := range fills {
		rooms[node] = f.Room() * scales[node]
	}
	sorted := slices.Sorted(maps.Values(rooms))
	for _, node := range holders {
		asked := float64(min(leave, blob.Unbounded))
		if room, known := rooms[node]; known && !math.IsInf(room, 1) && len(sorted) >= catalog.MinCopies {
			asked -= max(0, sorted[len(sorted)-catalog.MinCopies]-room)
		}
		spare[node] = int64(max(0, asked) / scales[node])
	}
	return spare
}

// Free implements s3.Backend.
func (svc *Service) Free() (bytes int64, known bool) {
	v := svc.vacancy.Load()
	if v == nil || math.IsInf(v.free, 1) {
		return 0, false
	}
	return int64(max(0, v.free-v.scale*float64(svc.blobs.Used()+svc.owed()-v.blobs[0]))), true
}
