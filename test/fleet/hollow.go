package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// A hollow is an instance with no process. Its worker's scheduler has it commit, compact and collect as a real one does.
type hollow struct {
	host   hollowHost
	plan   life.Plan
	began  time.Time
	ctx    context.Context
	end    context.CancelCauseFunc
	writer atomic.Pointer[snapshot.Writer]
	client func() *sched.Client
	thawed atomic.Bool

	mu     sync.Mutex // held for a checkpoint; guards the rest
	memory *pages
	held   bool
	// saved is the last time at which its last commit held all that it had done.
	saved time.Time
	last  *snapshot.Upload
}

func (h hollowHost) Rebuild(ctx context.Context, plan life.Plan) (worker.Instance, error) {
	from, err := h.repo.Heads.Open(ctx, plan.Head, plan.From)
	if err != nil {
		return nil, err
	}
	in := &hollow{host: h, plan: plan, began: time.Now(), memory: newPages(plan.Head.ID, from.State), held: true, saved: time.Now()}
	in.ctx, in.end = context.WithCancelCause(context.Background())
	in.client = sync.OnceValue(func() *sched.Client {
		client := h.scheduler.Join(sched.Terms{Interval: max(in.Spec().Interval, 0), Sooner: in.Spec().Sooner, Phase: rand.Float64()}, in.grant)
		h.tally.instances.Store(in, nil)
		context.AfterFunc(in.ctx, func() {
			client.Leave()
			h.tally.instances.Delete(in)
		})
		return client
	})
	return in, nil
}

var errHollow = errors.New("an emulated actor has no process")

func (in *hollow) ID() string { return in.plan.Head.ID }

func (in *hollow) Ring() *keyring.Ring { return in.plan.Head.Ring }

func (in *hollow) Spec() spec.Actor { return in.plan.Head.Spec }

func (in *hollow) Done() <-chan struct{} { return in.ctx.Done() }

func (in *hollow) Err() error { return context.Cause(in.ctx) }

func (in *hollow) End(cause error) { in.end(cause) }

func (in *hollow) Exited() <-chan int { return nil }

func (in *hollow) Logs() *outlog.Log { return in.host.blank }

func (in *hollow) Events() *outlog.Log { return in.host.blank }

func (in *hollow) Dial(context.Context, int) (net.Conn, error) { return nil, errHollow }

func (in *hollow) Now() actor.Moment { return 0 }

func (in *hollow) Save(context.Context, actor.Moment) error { return errHollow }

func (in *hollow) Hurry(bool) {}

func (in *hollow) Settle(context.Context) {}

func (in *hollow) Activity() (actor.Activity, error) { return actor.Activity{}, nil }

func (in *hollow) Carry(*sockets.Carry) {}

func (in *hollow) Arrived() []sockets.End { return nil }

func (in *hollow) NetNS() (*os.File, error) { return nil, errors.ErrUnsupported }

func (in *hollow) Rehearsal() bool { return false }

func (in *hollow) Round(context.Context, bool, ship.Beside) (uint64, error) { return 0, nil }

func (in *hollow) Depart(context.Context) (uint64, error) { return 0, nil }

func (in *hollow) Fence(context.Context) error { return nil }

func (in *hollow) Exit(context.Context, int) error { return errHollow }

func (in *hollow) Commands() *command.Set {
	return command.NewSet(in.ctx, command.Config{Spawn: func(context.Context, command.Spec) (command.Process, error) { return nil, errHollow }})
}

func (in *hollow) Status() actor.Status {
	s := actor.Status{Epoch: in.plan.Epoch, Generation: in.plan.From.Generation, RestoredFrom: in.plan.From.Generation, Memory: 1 << 20, CutAt: time.Now()}
	if writer := in.writer.Load(); writer != nil {
		head := writer.Head()
		s.Generation = head.Generation
		in.host.pretend(in, &s, head.Latest().CutAt)
	}
	return s
}

// Meter has its worker store a reading of it, as of a real one.
func (in *hollow) Meter() heads.Meter {
	ran := time.Since(in.began).Milliseconds()
	return heads.Meter{Epoch: in.plan.Epoch, Own: heads.Use{RanMillis: ran, MemoryMiBMillis: ran}}
}

// acknowledged returns the least generation that its head may have. Only an actor without an interval may have none.
func (in *hollow) acknowledged() uint64 {
	if in.Spec().Interval == spec.Never {
		return in.Status().Generation
	}
	return max(in.Status().Generation, 1)
}

func (in *hollow) Open(ctx context.Context, head heads.Head) error {
	writer, _, err := in.host.repo.NewWriter(ctx, head)
	if err == nil && in.writer.CompareAndSwap(nil, writer) {
		go writer.Collect(in.ctx, func() []uint64 { return nil })
		in.client()
	}
	return err
}

func (in *hollow) Thaw(context.Context, heads.Head) error {
	if in.hold(false); !in.thawed.Swap(true) && in.plan.Why == life.Recovery && in.plan.Epoch > 1 {
		slog.Warn(recoveryMessage, "pace", in.memory.name, "lost", time.Since(cmp.Or(in.plan.From.CutAt, time.Now())))
	}
	return nil
}

func (in *hollow) ThawUnheard(context.Context, heads.Head, heads.Kept, func()) error { return nil }

func (in *hollow) Hear(head heads.Head, connect func()) error {
	connect()
	return in.Thaw(context.Background(), head)
}

// hold stops or resumes the actor's routine checkpoints.
func (in *hollow) hold(held bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.held = held
}

func (in *hollow) grant(job sched.Job) {
	if job.Kind == sched.Compact {
		go in.compact()
	} else {
		go in.saveGranted(job.Limit)
	}
}

func (in *hollow) compact() {
	stored, err := in.writer.Load().Compact(sched.InBackground(in.ctx))
	in.host.tally.count(stored, err)
	in.client().Finish(sched.Compact, stored)
}

func (in *hollow) saveGranted(limit uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	client, m := in.client(), in.memory
	if !client.Begin(0) {
		return
	}
	if !in.held {
		m.run()
	}
	size := m.dirty.Len() / uint64(m.ratio)
	if in.held || size == 0 {
		in.saved = time.Now()
		client.End(sched.Outcome{Unchanged: true})
		return
	}
	if limit > 0 && size >= limit {
		client.End(sched.Outcome{})
		return
	}
	ctx := client.Captured(in.ctx, size)
	awaitProcessor()
	stats, err := in.saveLocked(ctx, "")
	client.End(sched.Outcome{Committed: err == nil, Failed: err != nil, Stored: stats.StoredBytes, Grown: stats.GrownBytes})
	if err == nil && in.writer.Load().Wasteful() {
		client.Want(sched.Compact)
	}
}

var runQueue = make(chan struct{}, 2)

// awaitProcessor lets cuts begin only as fast as the process gets round to them. A real worker's scheduler keeps processors
// free for its heartbeats, but those of the many workers in one emulator do not know of each other.
func awaitProcessor() {
	runQueue <- struct{}{}
	runtime.Gosched()
	<-runQueue
}

func (in *hollow) saveLocked(ctx context.Context, name string) (stats snapshot.Stats, err error) {
	writer, cut, began := in.writer.Load(), in.memory.cut(), time.Now()
	cut.Defer = true
	upload, err := writer.Upload(ctx, cut)
	if err == nil {
		stats = upload.Stats
		if _, err = writer.Commit(in.ctx, upload, snapshot.CommitOptions{Name: name}); err != nil && !errors.Is(err, heads.ErrNotCommitted) {
			in.end(err)
		}
	}
	if in.host.tally.count(stats.StoredBytes, err); err != nil {
		slog.Info("checkpoint failed", "error", err)
		return stats, err
	}
	in.host.tally.sample(commitTime, time.Since(began))
	in.host.tally.sample(in.memory.name, time.Since(in.saved))
	in.memory.dirty, in.saved = nil, cut.At
	return stats, nil
}

func (in *hollow) Checkpoint(ctx context.Context, name string) (uint64, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.held || in.writer.Load() == nil {
		return 0, errors.New("it does not run")
	}
	in.memory.run()
	_, err := in.saveLocked(ctx, name)
	return in.Status().Generation, err
}

func (in *hollow) Cut(ctx context.Context, _ func(), _ ship.Beside) (kept heads.Kept, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.held = true
	in.memory.run()
	if in.last, err = in.writer.Load().Upload(ctx, in.memory.cut()); err != nil {
		return kept, err
	}
	return in.last.Kept(), nil
}

func (in *hollow) Commit(ctx context.Context, to heads.Owner, accepts bool) (heads.Head, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.writer.Load().Commit(ctx, in.last, snapshot.CommitOptions{Handover: &to, Accepts: accepts})
}

func (*hollow) Resize(context.Context) error { return nil }

func (*hollow) TryProgram(context.Context, []string) error { return nil }

func (*hollow) Terminate(context.Context) error { return errors.ErrUnsupported }
