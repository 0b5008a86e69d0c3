package worker

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/life"
)

// A tenure is one lease of this worker. The lease "" stands for the time without one.
type tenure struct {
	lease    string
	deadline atomic.Int64
	// ctx ends when the worker has another tenure.
	ctx context.Context
	end context.CancelFunc
}

func newTenure(lease string) *tenure {
	t := &tenure{lease: lease}
	t.ctx, t.end = context.WithCancel(context.Background())
	return t
}

// live reports whether actors may run under the lease at this instant. T may be nil.
func (t *tenure) live() bool { return t != nil && int64(fence.Now()) < t.deadline.Load() }

func (w *worker) currentTenure() *tenure {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.tenure
}

type verdict struct {
	attempt lease.Attempt
	verdict lease.Verdict
	err     error
	// rival is the record for which the attempt was [lease.Occupied], and standing that of its lease.
	rival    lease.Record
	standing lease.Standing
}

// maxBacklog is how many steps of the lease may wait for worker.mu. That is about half a minute's, so a worker that is stuck for good loses its lease.
const maxBacklog = 256

// holdLease drives the node's side of the lease until ctx ends. It must not take worker.mu or write the log, since either can wait for the disk.
// It leaves such steps to a backlog, which keeps their order. See journal/bugs/a-busy-disk-ended-leases.md.
func (w *worker) holdLease(ctx context.Context) error {
	backlog := make(chan func(), maxBacklog)
	var working sync.WaitGroup
	working.Go(func() {
		for step := range backlog {
			step()
		}
	})
	defer working.Wait()
	defer close(backlog)
	holder, verdicts := lease.NewHolder(rand.Text()[:12], lease.Home{ID: cmp.Or(w.home, w.Listen), Address: w.Advertise}), make(chan verdict)
	holder.Shorten(cmp.Or(w.Lease, lease.DefaultTerm), len(w.Controllers))
	holder.Inherit(fence.Now(), w.inherited.Bequest)
	bequeathed := w.inherited.Bequest
	heart := newHeart(ctx, w.Config)
	var failing [3]bool
	for current := w.currentTenure(); ; {
		for _, a := range holder.Tick(fence.Now()) {
			try := func() {
				select {
				case verdicts <- w.attempt(ctx, a):
				case <-ctx.Done():
				}
			}
			if a.Way == lease.Controller { // Its report must be of the same lease.
				backlog <- func() { go try() }
			} else {
				go try()
			}
		}
		if beat, due := holder.Beat(fence.Now()); due {
			heart.send(beat)
		}
		select {
		case v := <-heart.votes:
			holder.Voted(fence.Now(), v.beat, v.index, v.Vote)
		case <-w.lingers:
			if w.leaving.Load() {
				holder.Linger()
			} else {
				holder.AnnounceRestart()
			}
		case v := <-verdicts:
			if v.verdict == lease.Superseded {
				w.forAll(w.lives.kill)
				return fmt.Errorf("another worker has taken the name %s: give each worker its own", w.Name)
			}
			if errors.Is(v.err, version.ErrTooOld) {
				return v.err
			}
			if v.err != nil && !failing[v.attempt.Way] {
				go slog.Warn("cannot renew the lease", "way", v.attempt.Way, "error", v.err)
			}
			failing[v.attempt.Way] = v.err != nil
			holder.Done(v.attempt, v.verdict)
			if v.verdict == lease.Occupied && holder.Meet(fence.Now(), v.rival, v.standing) {
				return fmt.Errorf("a worker named %s is running at %s: give each worker its own name, or drain and stop that one first", w.Name, v.rival.Address)
			}
		case <-w.news:
			holder.Hurry()
		case <-time.After(holder.Next() - fence.Now()):
		case <-ctx.Done():
			return nil
		}
		if b := holder.Bequest(); b.Lease != "" && !b.Equal(bequeathed) {
			if err := w.bequeath(b); err != nil {
				return err
			}
			bequeathed = b
		}
		id, deadline := holder.Lease()
		t, inherited := current, holder.Inherited()
		if inherited {
			t = w.inherited.tenure
		} else if t.lease != id {
			t = newTenure(id)
		}
		if t == current && int64(deadline) <= t.deadline.Load() {
			continue
		}
		if err := w.extend(t, deadline); err != nil {
			return err
		}
		current = t
		backlog <- func() { w.applyLease(t, inherited) }
	}
}

// lingerAgain spaces the requests for a last grant. While some store nodes are down, any one may go to such a node.
const lingerAgain = 100 * time.Millisecond

// linger gets a long grant, under which the actors run on until the next worker has a lease. It gives up after a while.
func (w *worker) linger(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lease.DefaultTerm)
	defer cancel()
	enough := fence.Now() + lease.TTL
	var askAt time.Duration
	for len(w.all()) > 0 && w.currentTenure().deadline.Load() < int64(enough) && ctx.Err() == nil {
		if now := fence.Now(); now >= askAt {
			askAt = now + lingerAgain
			select {
			case w.lingers <- struct{}{}:
			case <-ctx.Done():
			}
		}
		_ = timers.Sleep(ctx, 5*time.Millisecond)
	}
}

// extend moves the deadline of a tenure and of its actors forward.
func (w *worker) extend(t *tenure, deadline time.Duration) error {
	if int64(deadline) <= t.deadline.Load() {
		return nil
	}
	if err := w.host.Extend(t.lease, deadline); err != nil {
		return fmt.Errorf("extend the fence: %w", err)
	}
	was := time.Duration(t.deadline.Swap(int64(deadline)))
	if left := was - fence.Now(); was > 0 && left < cmp.Or(w.Lease, lease.DefaultTerm)/3 {
		go slog.Warn("the lease was renewed late: if that recurs, raise 'lease'", "left", left, "frozen", left <= 0)
	}
	return nil
}

// applyLease tells the rest of the worker of a tenure and its deadline.
func (w *worker) applyLease(t *tenure, inherited bool) {
	if !inherited {
		defer w.lives.setLease(t.lease, time.Duration(t.deadline.Load()))
	} else if t.live() {
		defer w.inherited.grant()
		defer w.lives.setLease("", time.Duration(t.deadline.Load()))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if old := w.tenure; old != t {
		go slog.Info("lease", "closed", old.lease, "open", t.lease)
		w.tenure, w.known = t, 0
		old.end()
	}
}

// reprieve lets an instance run on whose head names an earlier lease. The caller holds w.mu.
func (w *worker) reprieve(r *running, p life.Reprieve) {
	if err := w.host.Reprieve(p.ID, p.Until); err != nil {
		go slog.Warn("cannot extend the fence", "actor", p.ID, "error", err)
		return
	}
	thawedHere := r.described.Load()
	if (p.Heard || thawedHere) && r.reprieved.Swap(int64(p.Until)) == 0 && !thawedHere {
		go func() {
			if !r.described.Load() {
				r.connections.Start()
			}
		}()
	}
}

func (w *worker) attempt(ctx context.Context, a lease.Attempt) verdict {
	ctx, cancel := context.WithTimeout(ctx, lease.TTL)
	defer cancel()
	v := verdict{attempt: a}
	if a.Way == lease.Controller {
		v.verdict, v.err = w.renew(ctx, a)
		return v
	}
	record, wrote, err := lease.Update(ctx, w.store, w.Name, func(r lease.Record) (lease.Record, bool) {
		next, write := a.Apply(r)
		if write && a.Way == lease.Open && r.Restarting && !r.Sealed {
			// The leader waits for an announced restart, and for only one grant once its lease is replaced.
			select {
			case <-w.recovering.Done():
			case <-ctx.Done():
			}
		}
		return next, write
	})
	if v.verdict, v.err = a.Judge(record, wrote, err), err; v.verdict == lease.Occupied {
		v.rival, v.standing = record, w.contest(ctx, record.Lease)
		v.err = fmt.Errorf("waiting for the end of the lease that the worker at %s has under this name", record.Address)
	}
	return v
}

// contest asks the leader about another worker's lease. Without an answer, only the store tells of its end.
func (w *worker) contest(ctx context.Context, rival string) lease.Standing {
	res, err := w.control.Contest(ctx, connect.NewRequest(&v1.ContestRequest{Lease: rival}))
	if err != nil {
		w.controllers.Rotate()
		return lease.Standing{}
	}
	return lease.Standing{Ended: res.Msg.Ended, Renewed: res.Msg.Renewed, Silence: time.Duration(res.Msg.SilenceMs) * time.Millisecond}
}

// homeOf returns the ID of the [lease.Home] that a worker's directory is. A copy of it has another, and so has it after a reboot.
func homeOf(dir string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return "", &os.PathError{Op: "stat", Path: dir, Err: err}
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%s/%d/%d", bytes.TrimSpace(boot), stat.Dev, stat.Ino), err
}

// renew asks the leader for a grant.
func (w *worker) renew(ctx context.Context, a lease.Attempt) (lease.Verdict, error) {
	if a.Again {
		w.controllers.Rotate()
	}
	memory := w.memory.Load()
	req := &v1.RenewRequest{
		Owner: &v1.Owner{Node: w.Name, Lease: a.Lease}, StoreSeq: a.Seq, Address: w.Advertise, Zone: w.Zone,
		MemoryBytes: memory.total, MemoryFreeBytes: memory.free, SwapFreeBytes: memory.swap, Cpus: uint32(runtime.GOMAXPROCS(0)), StoreAway: w.storeAway.Load(),
		Leaving: w.leaving.Load(), Version: uint32(version.Current), ClusterVersion: w.cluster.Heard(), ClockMs: time.Now().UnixMilli(),
	}
	req.Restarting = w.ctx.Err() != nil || w.recovering.Err() == nil
	req.Load = w.processors.load()
	req.Pulse = w.receipt.last()
	req.DiskBytes, req.DiskFreeBytes = w.host.Disk()
	health := w.health.Load()
	req.Fault, req.StalledMs = health.fault, health.stalled.Milliseconds()
	w.mu.Lock()
	req.Cordon = w.lives.node.Cordon()
	if (w.known != w.version || w.lives.node.Keeps()) && w.tenure.lease == a.Lease {
		req.Report = w.reportLocked()
		req.CalmMs = time.Since(w.calm.since).Milliseconds()
	}
	if req.Report.GetLease() != a.Lease { // That of an inherited lease waits until its actors have been found.
		req.Report = nil
	}
	w.mu.Unlock()
	if req.Report != nil {
		req.Features = w.host.CPU().JSON()
	}
	if req.Report.GetSince() != 0 {
		req.Report, req.Changes = nil, req.Report
	}
	sent := time.Now()
	res, err := w.control.Renew(ctx, connect.NewRequest(req))
	switch {
	case err != nil:
		return lease.Failed, err
	case res.Msg.Closed:
		return lease.Closed, nil
	}
	if err := version.Admit("the cluster", res.Msg.ClusterVersion); err != nil {
		return lease.Failed, err
	}
	w.lives.tell(func(time.Duration) { w.lives.node.SetCordon(req.Cordon, res.Msg.Cordon) })
	if kept := req.Report.GetKept(); res.Msg.Keeps && len(kept) > 0 {
		w.lives.vouched(a, kept)
	}
	w.receipt.take(res.Msg.Pulse)
	w.hearStorm(res.Msg.Storm)
	w.drained.Store(res.Msg.Drained)
	w.detour.offer(res.Msg.Detours)
	wallclock.Agree(res.Msg.PresentMs, sent)
	w.hearVersion(res.Msg.ClusterVersion)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.tenure.lease == a.Lease {
		if w.known = res.Msg.ReportVersion; w.known == 0 {
			w.hurry() // The leader is new.
		}
	}
	return lease.Granted, nil
}

func (w *worker) hurry() {
	select {
	case w.news <- struct{}{}:
	default:
	}
}
