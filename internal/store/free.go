package store

import (
	"maps"
	"math"
	"slices"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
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
func (n *node) measureVacancy(mine fill, blobs int64) *vacancy {
	r, v := n.roster.Load(), &vacancy{blobs: []int64{blobs}}
	if last := n.fillOf(n.me.ID).vacancy; last != nil {
		v.blobs = append(v.blobs, last.blobs[:min(len(last.blobs), gossipLag)]...)
	}
	fills := map[roster.NodeID]fill{}
	for _, m := range r.Members {
		if n.mesh.Alive(m.ID) {
			fills[m.ID] = n.fillOf(m.ID)
		}
	}
	fills[n.me.ID] = mine
	v.free, v.scale = leastFree(holdersOf(r), fills, n.me.ID, blobs-slices.Min(v.blobs))
	return v
}

// room returns what the node has left once it has all its copies. One that has not told yet is taken to have plenty.
func (f fill) room() float64 {
	if f.Used == 0 {
		return math.Inf(1)
	}
	return float64(f.Free - f.Owed)
}

func holdersOf(r *roster.Roster) [][]roster.NodeID {
	groups := make([][]roster.NodeID, len(r.Placement))
	for g := range groups {
		groups[g] = r.Holders(g)
	}
	return groups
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
func leastFree(groups [][]roster.NodeID, fills map[roster.NodeID]fill, me roster.NodeID, lately int64) (least, scale float64) {
	scales := scalesOf(groups)
	whole := func(node roster.NodeID, bytes int64) float64 { return float64(bytes) * scales[node] }
	least = math.Inf(1)
	for _, holders := range groups {
		var free []float64
		for _, node := range holders {
			if f, known := fills[node]; known {
				untold := min(max(0, whole(me, fills[me].Used+fills[me].Owed)-whole(node, f.Used+f.Owed)), whole(me, lately))
				free = append(free, f.room()*scales[node]-untold)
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
func (n *node) mustSpare(group int, leave int64) map[roster.NodeID]int64 {
	if leave <= 0 {
		return nil
	}
	groups, fills := holdersOf(n.roster.Load()), map[roster.NodeID]fill{}
	for _, node := range groups[group] {
		if n.mesh.Alive(node) {
			fills[node] = n.fillOf(node)
		}
	}
	return shareOut(leave, groups[group], scalesOf(groups), fills)
}

// shareOut is mustSpare. A node that has less room than those by which the group goes is asked for that much less, so that one full disk refuses nobody.
func shareOut(leave int64, holders []roster.NodeID, scales map[roster.NodeID]float64, fills map[roster.NodeID]fill) map[roster.NodeID]int64 {
	rooms, spare := map[roster.NodeID]float64{}, map[roster.NodeID]int64{}
	for node, f := range fills {
		rooms[node] = f.room() * scales[node]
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
func (n *node) Free() (bytes int64, known bool) {
	var v *vacancy
	if mine := n.fill.Load(); mine != nil {
		v = mine.vacancy
	}
	if v == nil || math.IsInf(v.free, 1) {
		return 0, false
	}
	return int64(max(0, v.free-v.scale*float64(n.blobs.Used()+n.keeper.Owed()-v.blobs[0]))), true
}
