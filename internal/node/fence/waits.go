package fence

import (
	"context"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
)

const (
	// mendLimit bounds the mending of an actor's calls, and mendPatience how long that holds up its thaw.
	mendLimit, mendPatience = 30 * time.Second, 100 * time.Millisecond
	// finishLimit bounds for how long after that it holds a process.
	finishLimit = 10 * time.Second
)

// previewLead is how long before its deadline an actor's waits are looked at. Those that begin later can end so much late.
const previewLead = 250 * time.Millisecond

// A preview is taken beside the watchdog's loop, so that it delays no freeze.
type preview struct {
	deadline time.Duration
	await    func() tracee.Preview
}

// previews has one for each actor whose lease is about to end.
type previews map[digest]preview

// update starts those that are due and drops the others. It returns when the next is due.
func (all previews) update(actors map[uint32]entry) (next time.Duration) {
	now, near := Now(), map[digest]bool{}
	next = math.MaxInt64
	for _, e := range actors {
		if due := e.Deadline - previewLead; due > now {
			next = min(next, due)
		} else if near[e.Actor] = true; e.Deadline > now && all[e.Actor].deadline != e.Deadline {
			take := sync.OnceValue(func() tracee.Preview { return tracee.TakePreview(threadsOf(filepath.Dir(e.freezer()))) })
			all[e.Actor] = preview{e.Deadline, take}
			go take()
		}
	}
	maps.DeleteFunc(all, func(actor digest, _ preview) bool { return !near[actor] })
	return next
}

// A mending hides a freeze from the calls that it has ended, beside the watchdog's loop.
type mending struct {
	// The first is closed when the thaw is due, the second once that need wait no more, and the third when it waits no more.
	due, ready, over chan struct{}
	cancel           func()
}

// mendings has one for each actor that the watchdog has frozen, or found frozen.
type mendings map[digest]mending

// begin starts one for an actor that has been told to freeze, unless it has one. It reports whether it did.
func (all mendings) begin(e *entry, seen preview) bool {
	if _, begun := all[e.Actor]; begun {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), mendLimit)
	m, cgroup := mending{make(chan struct{}), make(chan struct{}), make(chan struct{}), cancel}, filepath.Dir(e.freezer())
	all[e.Actor] = m
	froze := hostproc.Monotonic()
	go func() {
		ready := sync.OnceFunc(func() { close(m.ready) })
		defer ready()
		tids := threadsOf(cgroup)
		filters := fewestFilters(tids)
		var before tracee.Preview
		if seen.await != nil {
			before = seen.await()
		}
		transferring := tracee.MendFrozen(ctx, tids, filters, before, froze)
		if len(transferring) == 0 {
			return
		}
		<-m.due
		// The id of a thread that was killed meanwhile may be a stranger's by now.
		left := threadsOf(cgroup)
		transferring = slices.DeleteFunc(transferring, func(tid pidns.HostPID) bool { return !slices.Contains(left, tid) })
		ctx, cancel := context.WithTimeout(context.Background(), finishLimit)
		defer cancel()
		tracee.FinishFrozen(ctx, transferring, filters, ready, m.over)
	}()
	return true
}

// fewestFilters returns how many seccomp filters are the sandbox's own, since its init has no others.
func fewestFilters(tids []pidns.HostPID) int {
	fewest := math.MaxInt
	for _, tid := range tids {
		if status, err := hostproc.ReadStatus(tid); err == nil {
			if fewest = min(fewest, status.SeccompFilters); status.NSTid == 1 {
				break
			}
		}
	}
	return fewest
}

// end readies the mendings of those actors for their thaw. It gives them until a time on the clock of Now.
func (all mendings) end(actors []digest, until time.Duration) {
	for _, actor := range actors {
		close(all[actor].due)
	}
	for _, actor := range actors {
		m := all[actor]
		select {
		case <-m.ready:
		case <-time.After(until - Now()):
		}
		m.cancel()
		close(m.over)
		delete(all, actor)
	}
}
