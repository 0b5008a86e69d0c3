package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A memory is in bytes. Available is what the machine has left, and free what the worker's setting and its actors' slack leave of that.
// Swap is the room there for further actors' cold pages.
type memory struct{ total, free, available, swap int64 }

// A load is what is reported of an instance.
type load struct {
	memory, disk int64
	// cold is the part of memory that is in swap or on its way there, less slack.
	cold int64
	// extra is what restores have added to its limit on memory.
	extra                    int64
	cpu                      float64
	hot                      *bool
	needs, cutHolder         string
	slowFollower             string
	busy, late               bool
	starved, crawls, unsaved bool
}

// A usage is an instance's load, and its CPU time and checkpoints as last sampled.
type usage struct {
	load
	cpuTime     time.Duration
	checkpoints uint64
	changed     uint64
	// unloaded is the part of memory that a restore has yet to load.
	unloaded int64
	// swapped is what it has in swap.
	swapped int64
	// fed is when it last needed nothing that the worker could not fetch.
	fed time.Time
	// overdue counts the samples in a row at which its checkpoint was.
	overdue  int64
	follower followerWatch
	pace     pace
	// lateness rises at each sample at which its newest cut is too old, and falls at each other.
	lateness int
	sampled  time.Time
}

// expect counts a restored instance at its full size, until its memory is loaded.
func (u *usage) expect(memory int64) {
	u.unloaded = max(0, memory-u.memory)
	u.memory += u.unloaded
}

// weigh takes a sample, and returns the memory that the instance needs.
func (u *usage) weigh(s actor.Status) int64 {
	needed := s.Memory - s.Cached
	if u.unloaded = min(u.unloaded, max(0, u.memory-needed)); !s.Waiting {
		u.unloaded = 0
	}
	return needed + u.unloaded
}

// cool follows weigh, and reports whether the instance's cold part has changed much. That does not shrink while a restore fills it.
func (u *usage) cool(s actor.Status) bool {
	u.swapped = s.Swapped
	cold := format.Footprint{Memory: u.memory, Swapped: s.Swapped}.Cold()
	if u.unloaded > 0 {
		cold = max(cold, u.cold)
	}
	if max(cold-u.cold, u.cold-cold) <= (u.memory-u.cold)/8 && u.cold <= u.memory {
		return false
	}
	u.cold = min(cold, u.memory)
	return true
}

// claims returns the memory and the swap that the instance is counted to have, and has yet to take.
func (u *usage) claims() (memory, swap int64) {
	swap = max(0, min(u.cold-u.swapped, u.unloaded))
	return u.unloaded - swap + max(0, u.swapped-u.cold), swap
}

// starvation is how long an actor waits for pages, on a worker that cannot reach the store, before it is better off rolled back.
const starvation = 10 * time.Second

// An entry is all that a report says of an instance.
type entry struct {
	epoch uint64
	load
}

// reportLocked leaves out the instances that the leader has, if it can. The word of one that then fails to take it must keep no actor here.
func (w *worker) reportLocked() *v1.Report {
	state := w.lives.node.Report()
	w.calm.note(state)
	w.version = w.changes.Note(w.version, state.Running, func(e life.Epoch) entry { return entry{e.Epoch, w.lives.built[e.ID].usage.load} })
	report := &v1.Report{Lease: state.Lease, Version: w.version, Forwarded: w.reportForwarded(), Cordon: &state.Cordon, Kept: state.Kept}
	if changed, gone, ok := w.changes.Since(w.known, state.Running); ok && len(state.Kept) == 0 {
		state.Running, report.Gone, report.Since = changed, gone, w.known
	}
	if report.SameHeld = report.Since != 0 && report.Since >= w.heldSince; !report.SameHeld {
		for _, id := range slices.Sorted(maps.Keys(w.held)) {
			report.Held = append(report.Held, &v1.Report_Instance{Id: id, Epoch: w.held[id].Epoch, CutSequence: w.held[id].Sequence, CutSince: w.held[id].Since})
		}
	}
	for _, s := range state.Stuck {
		stuck := &v1.Report_Stuck{Id: s.ID, Epoch: s.Epoch, To: &v1.Owner{Node: s.To.Node, Lease: s.To.Lease}}
		if s.Cut.Generation != 0 {
			stuck.Cut, _ = json.Marshal(s.Cut) // It is of plain fields.
		}
		report.Stuck = append(report.Stuck, stuck)
	}
	for _, e := range state.Arriving {
		report.Arriving = append(report.Arriving, &v1.Report_Instance{Id: e.ID, Epoch: e.Epoch})
	}
	for _, e := range state.Running {
		r := w.lives.built[e.ID]
		report.Instances = append(report.Instances, &v1.Report_Instance{
			Id: e.ID, Epoch: e.Epoch, MemoryBytes: r.usage.memory - r.usage.cold, ColdBytes: r.usage.cold, DiskBytes: r.usage.disk, Cpu: float32(r.usage.cpu), Hot: r.usage.hot, Starved: r.usage.starved,
			Crawls: r.usage.crawls, Unsaved: r.usage.unsaved, Needs: listNeeds(report, r.usage.needs), ExtraMemoryBytes: new(r.usage.extra), CutHolder: r.usage.cutHolder,
			SlowFollower: r.usage.slowFollower, Busy: r.usage.busy, Late: r.usage.late,
		})
	}
	for _, e := range state.Standbys {
		report.Standbys = append(report.Standbys, &v1.Report_Instance{Id: e.ID, Epoch: e.Epoch})
	}
	for _, e := range state.Spent {
		report.Spent = append(report.Spent, &v1.Report_Instance{Id: e.ID, Epoch: e.Epoch, Unrun: e.Unrun})
	}
	return report
}

// listNeeds returns the number of needs in the report's list, to which it adds them, or 0 if they are unknown.
func listNeeds(report *v1.Report, needs string) uint32 {
	if needs != "" && !slices.Contains(report.Needs, needs) {
		report.Needs = append(report.Needs, needs)
	}
	return uint32(slices.Index(report.Needs, needs) + 1)
}

// starved reports whether an actor has yet to run, or has long been waiting for pages or its last commit, and the store does not answer even now.
func (w *worker) starved(ctx context.Context, id string) bool {
	w.mu.Lock()
	r := w.running[id]
	stuck := w.lives.node.IsStuck(id)
	starved := r == nil || r.usage.starved || stuck
	w.mu.Unlock()
	return starved && w.checkStore(ctx, w.store) != nil && ctx.Err() == nil && w.find(id) == r && (r == nil || stuck || r.Status().Waiting)
}

func (w *worker) crawls(id string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := w.running[id]
	return r != nil && r.usage.crawls
}

func (w *worker) checkStore(ctx context.Context, store blob.Store) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, _, err := lease.Update(ctx, store, w.Name, lease.Check{}.Apply)
	return err
}

func (w *worker) all() []*running {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Values(w.running))
}

// watchUsage samples the load, and makes a new report only when it has changed much.
func (w *worker) watchUsage() error {
	var loads loadWatch
	for crawling := false; timers.Sleep(w.ctx, time.Second) == nil; {
		var loaded, left int64
		if err := w.processors.sample(); err != nil {
			slog.Warn("cannot sample the load", "error", err)
		}
		for _, r := range w.all() {
			s, now := r.Status(), time.Now()
			w.mu.Lock()
			u := &r.usage
			cpu := max(0, float64(s.CPUTime-u.cpuTime)/float64(now.Sub(u.sampled)))
			if s.Cuts > u.checkpoints {
				w.pauses.Observe(s.LastPause.Seconds())
			}
			if late := u.isLate(s, r.Spec().Interval, now); late != u.late {
				u.late = late
				w.version++
			}
			if u.notePace(s, r.Spec().Interval) {
				w.version++
			}
			if s.Needs != u.needs || s.CutHolder != u.cutHolder {
				u.needs, u.cutHolder = s.Needs, s.CutHolder
				w.version++
			}
			if slow := u.follower.sample(s, w.processors.saturated()); slow != u.slowFollower {
				u.slowFollower = slow
				w.version++
			}
			if !s.Waiting || !w.storeAway.Load() {
				u.fed = now
			}
			if starved := now.Sub(u.fed) > starvation; starved != u.starved {
				u.starved = starved
				w.version++
			}
			u.cpuTime, u.checkpoints, u.changed, u.sampled = s.CPUTime, s.Cuts, s.ChangedBytes, now
			unloaded := u.unloaded
			if needed := u.weigh(s); math.Abs(float64(needed-u.memory)) > float64(u.memory)/8+1<<20 || math.Abs(cpu-u.cpu) > 0.5 {
				u.memory, u.cpu = needed, cpu
				w.version++
			}
			if u.cool(s) {
				w.version++
			}
			if max(s.Disk-u.disk, u.disk-s.Disk) > u.disk/8+16<<20 {
				u.disk = s.Disk
				w.version++
			}
			loaded, left = loaded+unloaded-u.unloaded, left+u.unloaded
			if crawls, unsaved := crawling && u.unloaded > 0, u.goesUnsaved(s, r.Spec().Interval, now); crawls != u.crawls || unsaved != u.unsaved {
				u.crawls, u.unsaved = crawls, unsaved
				w.version++
			}
			w.mu.Unlock()
		}
		if crawling = loads.sample(loaded, left); w.storeAway.Load() { // An outage of the store must cost no work.
			crawling, loads = false, loadWatch{}
		}
		w.resampleMemory()
	}
	return nil
}

// watchStore keeps the leader from sending actors to a worker that could not restore them.
// An overloaded store refuses some calls of every worker, so it takes several in a row, or one that is never answered.
func (w *worker) watchStore() error {
	const enough = 4
	failures := 0
	for pause := lease.TTL; timers.Sleep(w.ctx, pause) == nil; {
		err := w.detour.check(w.store, func(store blob.Store) error { return w.checkStore(w.ctx, store) })
		if failures++; err == nil {
			failures = 0
		} else if errors.Is(err, context.DeadlineExceeded) {
			failures = enough
		}
		if away := failures >= enough; w.storeAway.Swap(away) != away {
			w.hurry()
		}
		if pause = lease.TTL; err != nil {
			pause = 200 * time.Millisecond
		}
	}
	return nil
}

func (w *worker) resampleMemory() {
	if err := w.sampleMemory(); err != nil {
		slog.Warn("cannot sample the load", "error", err)
	}
}

func (w *worker) sampleMemory() error {
	w.sampling.Lock()
	defer w.sampling.Unlock()
	var info procfs.Meminfo
	fs, err := procfs.NewDefaultFS()
	if err == nil {
		info, err = fs.Meminfo()
	}
	if err == nil && (info.MemTotalBytes == nil || info.MemAvailableBytes == nil) {
		err = errors.New("/proc/meminfo lacks a total")
	}
	if err != nil {
		return fmt.Errorf("read free memory: %w", err)
	}
	m := &memory{total: int64(*info.MemTotalBytes), free: int64(*info.MemAvailableBytes), available: int64(*info.MemAvailableBytes), swap: w.reclaimer.Room()}
	var used int64
	w.mu.Lock()
	for _, r := range w.lives.built {
		memory, swap := r.usage.claims()
		used, m.free, m.swap = used+r.usage.memory-r.usage.cold, m.free-memory, m.swap-swap
	}
	w.mu.Unlock()
	if w.Memory > 0 {
		m.total, m.free = min(m.total, w.Memory), min(m.free, w.Memory-used)
	}
	m.free, m.swap = max(0, m.free), max(0, m.swap)
	w.memory.Store(m)
	return nil
}
