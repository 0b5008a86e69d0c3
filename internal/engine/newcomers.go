package engine

import (
	"context"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A new thread has to be asked for its settings, and a new process for a userfaultfd. Many of
// them would make one pause long, so they are met ahead of it, a batch in each brief stop.

// processBatch and threadBatch each take about 20 ms.
const processBatch, threadBatch = 48, 256

// unknown reports whether a cut will have to ask the thread. Init is never asked.
func (c *cutter) unknown(tid pidns.HostPID) bool {
	return !c.tasks.Knows(tid) && tid != c.config.Sandbox.Pid()
}

// meetNewcomers leaves the pause less than a batch of threads that no cut has asked. It first refuses too large a tree.
func (c *cutter) meetNewcomers(ctx context.Context) error {
	group := c.config.Sandbox.Cgroup()
	tids, _ := group.Threads() // A group that cannot be read is ending, which the stop reports.
	if len(tids) <= processBatch {
		return nil
	}
	pids, _ := group.Procs()
	if err := checkCrowd(len(pids)); err != nil || c.Hold || !tracee.CanLeaveSleepers() {
		return err
	}
	slices.Sort(pids)
	var batch []pidns.HostPID
	room := threadBatch
	for _, tid := range tids {
		if !c.unknown(tid) {
			continue
		}
		batch, room = append(batch, tid), room-1
		if _, leads := slices.BinarySearch(pids, tid); leads {
			room -= threadBatch / processBatch
		}
		if room > 0 {
			continue
		}
		// What is not learnt now is asked in the pause, which also reports any lasting error.
		learn := func(p *pause) { c.checkpoint.NoteBriefWork(c.tasks.Learn(p.Group, c.config.Sandbox, batch)) }
		if more, err := c.stopForBatch(ctx, batch, learn); !more {
			return err
		}
		batch, room = nil, threadBatch
	}
	return nil
}

// arm starts tracking the writes of the running processes. What cannot be armed is copied in the pause, which only costs time.
func (c *cutter) arm(ctx context.Context, pids []pidns.HostPID) error {
	if len(pids) <= processBatch || !tracee.CanLeaveSleepers() {
		err := c.briefStop(ctx, pids, func(p *pause) { _ = c.memory.Arm(p.Procs[1:]) })
		if obstacle.In(err) {
			return nil
		}
		return err
	}
	for batch := range slices.Chunk(pids, processBatch) {
		more, err := c.stopForBatch(ctx, batch, func(p *pause) {
			_ = c.memory.Arm(slices.DeleteFunc(slices.Clone(p.Procs[1:]), func(p *tracee.Process) bool { return !slices.Contains(batch, p.Tgid) }))
		})
		if !more {
			return err
		}
	}
	return nil
}

// stopForBatch is a brief stop that may fail for a passing obstacle, and reports whether it has not.
// The actor then runs for as long as it was stopped.
func (c *cutter) stopForBatch(ctx context.Context, batch []pidns.HostPID, during func(*pause)) (ok bool, err error) {
	began := time.Now()
	err = c.briefStop(ctx, batch, during)
	if obstacle.In(err) {
		return false, nil
	}
	if err == nil {
		err = timers.Sleep(ctx, time.Since(began))
	}
	return err == nil, err
}
