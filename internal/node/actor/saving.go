package actor

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
)

// A saver takes an instance's checkpoints, when the worker's scheduler grants them or a departure asks.
type saver struct {
	*parts
	// writer is nil until Open.
	writer atomic.Pointer[snapshot.Writer]
	// running counts the instance's goroutine, and tasks carries work to it.
	running   sync.WaitGroup
	tasks     chan func()
	watermark watermark

	// client joins the scheduler when it is first called.
	client func() *sched.Client
	work   chan func()
	// limit is the [sched.Job.Limit] of the last cut that the scheduler granted.
	limit atomic.Uint64
	// provisional is its [sched.Job.Provisional], and joined says that client has been called.
	provisional, joined atomic.Bool
	// mayPromote delivers the scheduler's leave for that.
	mayPromote chan struct{}
	lead       lead
	trials     trials
	// hurried is what [Instance.Hurry] has last been told.
	hurried atomic.Bool
	// charged is the memory, page cache included, that the actor had before its last granted cut.
	charged atomic.Int64
	// mayLoad is closed when it is the volume's turn to load.
	mayLoad  chan struct{}
	requests requests
	// committedCut is the generation of the last cut that was begun, or 0 if that is not committed.
	committedCut atomic.Uint64
	// Only the instance's goroutine uses the pulse.
	pulse pulse
	// failed says that the last granted cut did. Only the instance's goroutine uses it.
	failed bool
	// historyLost says that the volume's saved history is to be dropped. Only the instance's goroutine uses it.
	historyLost bool
	// savedLookups is the version of those in the last cut, or 0 if that has failed. Only the instance's goroutine uses it.
	savedLookups uint64
	// savedFiles has the hashes of the host files that the store was found to hold since its last recovery.
	savedFiles sync.Map
}

// initSaving prepares a new instance. Precondition: its host and ctx are set.
func (in *saver) initSaving() {
	in.work, in.mayLoad, in.mayPromote = make(chan func(), 1), make(chan struct{}), make(chan struct{}, 1)
	in.lead.crowded, in.lead.deserted, in.lead.followed = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	in.client = sync.OnceValue(func() *sched.Client {
		client := in.host.scheduler.Join(sched.Terms{Interval: max(in.record.Spec.Interval, 0), Sooner: in.record.Spec.Sooner, Phase: rand.Float64(), Unsaved: in.unsaved(), Ahead: in.lead.inherited.Load() && in.mayRunAhead()}, in.grant)
		context.AfterFunc(in.ctx, client.Leave)
		in.joined.Store(true)
		return client
	})
}

// unsaved returns for how long the instance has run since its last cut. An earlier worker may have started it.
func (in *saver) unsaved() time.Duration {
	in.mu.Lock()
	defer in.mu.Unlock()
	return max(0, min(time.Since(in.status.CutAt), time.Since(in.record.Started)))
}

// beginSaving has a running instance saved, loaded and collected until it ends.
func (in *saver) beginSaving() {
	go func() {
		in.awaitFullSpeed()
		if in.record.RestoredFrom > 0 {
			in.charged.Store(in.memoryCharged())
		}
		in.client()
	}()
	go in.loadFiles()
	go in.collect()
	go in.outliveRecoveries()
	if s := in.record.Spec; s.Interval > time.Second && !s.Sooner {
		go in.watchQuiet(min(s.Interval/8, time.Second))
	}
}

// granted delivers checkpoints, which the instance's goroutine must run while the actor is running.
func (in *saver) granted() <-chan func() { return in.work }

func (in *saver) grant(job sched.Job) {
	switch job.Kind {
	case sched.Load:
		close(in.mayLoad)
	case sched.Compact:
		go in.compact()
	case sched.Promote:
		in.mayPromote <- struct{}{} // No other is granted before this one has ended.
	default:
		in.limit.Store(job.Limit)
		in.provisional.Store(job.Provisional)
		in.queueCut()
	}
}

func (in *saver) queueCut() {
	select {
	case in.work <- in.saveGranted:
	default: // One that a move has overtaken is still there, and will do.
	}
}

// saveGranted takes the checkpoint that the scheduler has admitted, and answers those who wait for one.
func (in *saver) saveGranted() {
	client, charged := in.client(), in.memoryCharged()
	if !client.Begin(uint64(max(0, charged-in.charged.Load())) / sched.Shrink) {
		return
	}
	if in.provisional.Load() {
		if in.charged.Store(charged); in.resting() {
			client.End(sched.Outcome{Unchanged: true})
		} else {
			in.evictIfFailing(in.saveBegun(in.ctx, request{routine: true, provisional: true}))
		}
		return
	}
	label, waiters, more := in.requests.take(in.writer.Load().Head().CheckName)
	if more {
		client.Ask()
	}
	if len(waiters) == 0 && !in.writer.Load().Compacted() && in.resting() {
		in.pulse.at = time.Now()
		in.charged.Store(charged)
		client.End(sched.Outcome{Unchanged: true})
		return
	}
	if len(waiters) == 0 && in.onlyTicks() && client.MayWait() {
		client.End(sched.Outcome{Ticking: true})
		return
	}
	if limit := in.limit.Load(); len(waiters) == 0 && (in.record.Spec.Interval < 0 || limit > 0 && in.exceeds(limit)) {
		client.End(sched.Outcome{})
		return
	}
	in.charged.Store(charged)
	answer := func(result saved) { in.answer(waiters, result) }
	if len(waiters) > 0 && in.streams() && in.lead.promotion == nil {
		in.saveStreaming(request{name: label}, answer)
		return
	}
	req := request{name: label, routine: len(waiters) == 0}
	if req.routine && in.lead.bulky {
		req.beside = in.copyToFollower()
	}
	result := in.saveBegun(in.ctx, req)
	in.lead.bulky = result.stats.StoredBytes-result.stats.GrownBytes > bulkyCut
	answer(result)
	in.evictIfFailing(result)
}

// leastEvicted is the least memory of a stage that is worth the disk's time.
const leastEvicted = 16 << 20

// evictIfFailing keeps an actor whose pages no commit may take soon from holding the buffer that its neighbours' cuts need.
func (in *saver) evictIfFailing(last saved) {
	lasting := in.failed || in.record.Spec.Interval < 0
	in.failed = last.err != nil
	if memory, _ := in.stage.Usage(); in.failed && lasting && memory >= leastEvicted {
		in.stage.Evict(in.ctx)
	}
}

func (in *saver) memoryCharged() int64 {
	bytes, _ := in.sandbox.Cgroup().MemoryUsage() // It fails only as the instance ends.
	return bytes
}

// save takes a checkpoint that cannot wait, as for a move or a suspension, ahead of the scheduler's.
// Precondition: it runs on the instance's goroutine, or in a departure.
func (in *saver) save(ctx context.Context, req request) saved {
	in.client().Hurry()
	return in.saveBegun(ctx, req)
}

// faultTime is about what the first write to a page after a cut costs the actor.
const faultTime = 1500 * time.Nanosecond

// report tells the scheduler how a checkpoint ended.
func (in *saver) report(result saved) {
	client := in.client()
	client.Followed(in.mayRunAhead())
	client.End(in.outcome(result))
	if result.err == nil && in.writer.Load().Wasteful() {
		client.Want(sched.Compact)
	}
}

// exceeds estimates whether a checkpoint would upload at least limit bytes, without stopping the actor.
func (in *saver) exceeds(limit uint64) bool {
	memory := in.tree.Dirty()
	if memory/sched.Shrink >= limit {
		return true
	}
	files, _ := in.volume.Dirty(in.ctx) // A volume that has failed ends the instance.
	return (memory+files)/sched.Shrink >= limit
}

// sizeOf returns about what uploading changes will take.
func sizeOf(changes []page.Change) (size uint64) {
	for _, c := range changes {
		size += c.Written.Len()
	}
	return size / sched.Shrink
}
