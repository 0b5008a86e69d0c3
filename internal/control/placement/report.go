package placement

import (
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stet-run/stet/internal/control/lease"
)

// A Report lists all that runs under one lease. Versions start at 1.
type Report struct {
	Lease     string
	Version   uint64
	Instances []Instance
	// Since, if not 0, says that Instances has only those that have changed since that version. Gone has the IDs of those that have left.
	Since     uint64
	Gone      []string
	Forwarded []Forwarded
	// Kept lists the actors that may run there although their heads name an earlier lease of the worker.
	Kept []string
	// Spent lists the epochs that have ended for good, although their heads may still name the lease.
	Spent []Instance
	// Standbys lists the instances elsewhere for which it keeps a frozen successor.
	Standbys []Instance
	// Held lists the instances elsewhere of which it has a provisional cut, in the order of their IDs.
	Held []Instance
	// SameHeld says that Held is left out, as it has not changed after Since.
	SameHeld bool
	// Stuck lists those of Instances that will not run again, and have long been waiting for their last commits.
	Stuck []Stuck
	// Cordon is the last [Scheduler.CordonOf] that the worker has heard, or nil if its release keeps to none.
	// Under one, only the actors in Arriving can be added there: each in its Epoch, if that is not 0.
	Cordon   *uint64
	Arriving []Instance
}

// whole returns all the report's instances. It may change last, which has those of a version from Since on, in order.
func (r *Report) whole(last []Instance) []Instance {
	if r.Since == 0 {
		return append(last[:0], r.Instances...)
	}
	for _, in := range r.Instances {
		if i, found := searchInstances(last, in.ID); found {
			last[i] = in
		} else {
			last = slices.Insert(last, i, in)
		}
	}
	if len(r.Gone) == 0 {
		return last
	}
	return slices.DeleteFunc(last, func(in Instance) bool { return slices.Contains(r.Gone, in.ID) })
}

func searchInstances(sorted []Instance, id string) (int, bool) {
	return sort.Find(len(sorted), func(i int) int { return strings.Compare(id, sorted[i].ID) })
}

// An Instance is an actor that runs.
type Instance struct {
	ID    string
	Epoch uint64
	// Memory is its working set, and Cold what it has in swap beyond that.
	Memory, Cold int64
	Disk         int64
	CPU          float64
	// Extra is what restores have added to its limit on memory, or nil if the worker's release does not say.
	Extra *int64
	// Hot says whether it changes much more than a typical actor. It is nil until the instance knows.
	Hot *bool
	// Starved says that it has long been waiting for pages which its worker cannot fetch.
	Starved bool
	// Crawls says that its memory is being loaded very slowly, and Unsaved that its checkpoints are long overdue through no fault of its own.
	Crawls, Unsaved bool
	// Late says that its cuts have been older than they should be.
	Late bool
	// Needs is what its last generation needs of a worker's features, or "" for all that its own worker has.
	Needs string
	// CutHolder is the address of the worker that has its newest provisional cut, while the store lacks that.
	CutHolder string
	// SlowFollower is the address of its follower, if that has long failed to keep up.
	SlowFollower string
	// Busy says that it has changed as much as a typical actor of late.
	Busy bool
	// Unrun says of a spent epoch that it never ran.
	Unrun bool
	// CutSequence, unless it is 0, orders the cuts that workers hold of one epoch.
	CutSequence uint64
	// CutSince changes when the worker that holds such a cut has been named the follower again.
	CutSince uint64

	// countsHot is Hot, or else what was known of its actor.
	countsHot bool
}

// report takes one. If it only adds or changes instances, the others' actors are seldom visited. If it is brief too, nor are its standbys.
func (s *Scheduler) report(t *tenure, r *Report, brief bool) {
	if t.state != lease.Listed || r.Version < t.version || r.Since > t.version {
		return
	}
	if !r.SameHeld {
		s.failovers.noteHeld(t, r.Held, t.version == 0)
	}
	t.instances = r.whole(t.instances)
	t.version, t.node.memory, t.node.cpu = r.Version, 0, 0
	t.node.hot, t.node.working, t.node.unsaved, t.node.late = 0, 0, 0, 0
	if t == t.node.current {
		t.node.noteForwarded(s.now, r.Forwarded)
	}
	closed := t.closed()
	if t.cordon, t.arriving = r.Cordon, r.Arriving; closed && !t.closed() {
		clear(s.noRoom)
	}
	if s.awaited[t.owner] {
		delete(s.awaited, t.owner)
		s.warmAt = min(max(s.warmAt, s.now+lull), s.began+lease.TTL)
	}
	partial := r.Since != 0 && len(r.Gone)+len(r.Stuck) == 0 && !t.anyStuck && (brief || s.now < t.sightAgainAt)
	if partial {
		for _, in := range r.Instances {
			i, _ := searchInstances(t.instances, in.ID)
			s.sight(t, s.find(in.ID), &t.instances[i], nil)
		}
	}
	if !partial || !brief && len(t.running) != len(t.instances) {
		s.sightAll(t, r)
	} else if !brief {
		s.failovers.sightStandbys(t, r)
	}
	for i := range t.instances {
		t.node.weigh(&t.instances[i])
	}
	s.setKept(t, r.Kept)
	t.spent, t.anyStuck = make(map[string]Instance, len(r.Spent)), len(r.Stuck) > 0
	for _, in := range r.Spent {
		t.spent[in.ID] = in
	}
}

func (n *node) weigh(in *Instance) {
	n.memory, n.cpu = n.memory+in.Memory, n.cpu+in.CPU
	n.hot, n.working = n.hot+flag(in.countsHot), n.working+flag(in.countsHot || in.Busy)
	n.unsaved, n.late = n.unsaved+flag(in.Unsaved), n.late+flag(in.Late)
}

// sightEvery is about how often the instances that have not changed are taken again, such as for a cut's holder that was unknown before.
// To do that for each report would keep the leader of 450,000 actors from all else.
const sightEvery = 30 * time.Second

// sightAll takes every instance and standby of a lease, and frees the actors that it no longer has.
func (s *Scheduler) sightAll(t *tenure, r *Report) {
	last, listed := t.listed, make([]listing, 0, len(t.instances))
	t.sightAgainAt = s.now + sightEvery/2 + time.Duration(xxhash.Sum64String(t.owner.Node)%uint64(sightEvery))
	for i := range t.instances {
		in := &t.instances[i]
		for len(last) > 0 && last[0].id < in.ID {
			last = last[1:]
		}
		var a *actor
		if len(last) > 0 && last[0].id == in.ID && last[0].actor.at == t {
			a = last[0].actor
		} else {
			a = s.find(in.ID)
		}
		if s.sight(t, a, in, r.Stuck) {
			listed = append(listed, listing{in.ID, a})
		}
	}
	s.failovers.sightStandbys(t, r)
	if t.listed = listed; len(listed) != len(t.running) {
		gone := maps.Clone(t.running)
		for _, l := range listed {
			delete(gone, l.actor)
		}
		for _, a := range gone.sorted() {
			s.locate(a, nil)
		}
	}
}

// sight takes one instance, and reports whether that is its actor's newest.
func (s *Scheduler) sight(t *tenure, a *actor, in *Instance, stuck []Stuck) bool {
	if in.Hot != nil {
		a.hot = *in.Hot
	}
	if in.countsHot = a.hot; in.Epoch < a.epoch && !a.buried {
		return false
	}
	if in.Epoch != a.epoch || in.Starved != a.starved || in.Crawls != a.crawls {
		a.head = nil
		s.touch(a)
	}
	a.epoch, a.memory, a.cold, a.disk, a.fragile = in.Epoch, in.Memory, in.Cold, in.Disk, in.Late || in.Hot == nil
	a.busy = in.Busy || a.busy && in.Hot == nil // A new instance has yet to learn its pace.
	s.locate(a, t)
	a.starved, a.crawls, a.unsaved, a.needs = in.Starved, in.Crawls, in.Unsaved, in.Needs
	if in.Extra != nil && *in.Extra != a.Extra && a.Phase != "" {
		a.Extra = *in.Extra
		s.save(a)
	}
	s.noteStuck(a, stuck)
	s.failovers.noteCutHolder(a, in.CutHolder)
	s.failovers.noteSlow(a, in.SlowFollower)
	return true
}
