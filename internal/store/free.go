package store

import (
	"math"
	"slices"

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
	// blobs has what this node's took at that measurement, and at those before it.
	blobs []int64
}

// measureVacancy returns the room of the group that has least. A group takes data while enough of its nodes that answer do.
func (n *node) measureVacancy(mine fill, blobs int64) *vacancy {
	r, v := n.roster.Load(), &vacancy{blobs: []int64{blobs}}
	if last := n.fillOf(n.me.ID).vacancy; last != nil {
		v.blobs = append(v.blobs, last.blobs[:min(len(last.blobs), gossipLag)]...)
	}
	groups, fills := make([][]roster.NodeID, len(r.Placement)), map[roster.NodeID]fill{}
	for g := range groups {
		groups[g] = r.Holders(g)
	}
	for _, m := range r.Members {
		if f := n.fillOf(m.ID); f.Used > 0 && n.mesh.Alive(m.ID) {
			fills[m.ID] = f
		}
	}
	fills[n.me.ID] = mine
	v.free, v.scale = leastFree(groups, fills, n.me.ID, blobs-slices.Min(v.blobs))
	return v
}

// leastFree returns the free room, which is infinite if it is unknown, and its scale at node me. That has lately taken so many bytes,
// and the others are taken to have done the same if their news says that they hold less.
func leastFree(groups [][]roster.NodeID, fills map[roster.NodeID]fill, me roster.NodeID, lately int64) (least, scale float64) {
	seats := map[roster.NodeID]int{}
	for _, node := range slices.Concat(groups...) {
		seats[node]++
	}
	whole := func(node roster.NodeID, bytes int64) float64 {
		if seats[node] == 0 {
			return 0
		}
		return float64(bytes) * float64(len(groups)) / float64(seats[node])
	}
	least = math.Inf(1)
	for _, holders := range groups {
		var free []float64
		for _, node := range holders {
			if f, known := fills[node]; known {
				untold := min(max(0, whole(me, fills[me].Used)-whole(node, f.Used)), whole(me, lately))
				free = append(free, whole(node, f.Free)-untold)
			}
		}
		if slices.Sort(free); len(free) >= catalog.MinCopies {
			least = min(least, free[len(free)-catalog.MinCopies])
		}
	}
	return least, whole(me, 1)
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
	return int64(max(0, v.free-v.scale*float64(n.blobs.Used()-v.blobs[0]))), true
}
