package reclaim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/host/cgroup"
)

const (
	// Actors are sampled every period. The host is looked at again before fastestGrowth bytes a second could make it short, but no more often than each glance.
	period, glance, fastestGrowth = 2 * time.Second, 100 * time.Millisecond, 8 << 30
	// A host is short with under one part in shortShare of its memory available, or under leastShort, and critical with half of that.
	shortShare, leastShort = 25, 128 << 20
	// One part in swapReserve of the swap is left for the kernel to use in a shortage.
	swapReserve = 8
	// So many actors are reclaimed at once, each in pieces, between which the need may pass.
	width, piece = 4, 8 << 20
)

// A Member is an actor's instance. All but Reclaim return at once.
type Member interface {
	Resident() (cgroup.Resident, error)
	CPUTime() (time.Duration, error)
	CutAt() time.Time
	AllowSwap(on bool) error
	Reclaim(bytes int64) error
	Brake(on bool)
	Spare(on bool)
}

type member struct {
	Member
	policy     Policy // It belongs to Run's goroutine.
	reclaiming atomic.Bool

	mu    sync.Mutex // guards the rest
	order Order
	left  bool
}

// obey applies what changes with an order. After the last, it takes no other.
func (m *member) obey(order Order, last bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.left {
		return
	}
	if order.Brake != m.order.Brake {
		m.Brake(order.Brake)
	}
	if order.Spare != m.order.Spare {
		m.Spare(order.Spare)
	}
	m.order, m.left = order, last
}

// A Reclaimer looks after one worker's actors. Goroutines may share it. A nil one does nothing.
type Reclaimer struct {
	setting Setting
	turns   *semaphore.Weighted
	// swapSize is the size that the swap had when it was last judged. It belongs to look.
	swapSize int64

	mu       sync.Mutex // guards the rest
	host     Host
	inMemory bool
	members  map[*member]bool
}

// New should come before the caller starts its helper processes, which are then kept out of swap with it.
func New(setting Setting) *Reclaimer {
	r := &Reclaimer{setting: setting, turns: semaphore.NewWeighted(width), members: map[*member]bool{}}
	r.look()
	return r
}

// Add looks after an instance until ctx ends.
func (r *Reclaimer) Add(ctx context.Context, instance Member) error {
	if r == nil {
		return nil
	}
	m := &member{Member: instance}
	r.mu.Lock()
	r.members[m] = true
	r.mu.Unlock()
	context.AfterFunc(ctx, func() {
		r.mu.Lock()
		delete(r.members, m)
		r.mu.Unlock()
		m.obey(Order{}, true) // It may run on without this worker.
	})
	return instance.AllowSwap(r.Host().Swaps)
}

// Host returns what the last look has found.
func (r *Reclaimer) Host() Host {
	if r == nil {
		return Host{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.host
}

// Room returns how many bytes of arriving actors can go to swap at no cost in memory. What swap in memory takes is known only afterwards.
func (r *Reclaimer) Room() int64 {
	if r == nil {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.inMemory {
		return 0
	}
	return r.host.SwapRoom
}

// Run returns when ctx ends. On a host that has ample memory and no swap to use, it touches no actor.
func (r *Reclaimer) Run(ctx context.Context) {
	var last Host
	var stepped time.Time
	for wait := glance; timers.Sleep(ctx, wait) == nil; {
		wait = r.look()
		host := r.Host()
		if host == (Host{}) && last == host || host.Pressure == last.Pressure && host.Pressure < Critical && time.Since(stepped) < period>>(2*host.Pressure) {
			continue
		}
		last, stepped = host, time.Now()
		r.mu.Lock()
		all := slices.Collect(maps.Keys(r.members))
		r.mu.Unlock()
		for _, m := range all {
			r.step(ctx, host, m)
		}
	}
}

// look reads the host's memory, and returns how long the next look may wait.
func (r *Reclaimer) look() time.Duration {
	fs, _ := procfs.NewDefaultFS()
	info, err := fs.Meminfo()
	if err != nil || slices.Contains([]*uint64{info.MemTotalBytes, info.MemAvailableBytes, info.SwapTotalBytes, info.SwapFreeBytes}, nil) {
		return period
	}
	host, size := r.Host(), int64(*info.SwapTotalBytes)
	if size != r.swapSize {
		r.swapSize, host.Swaps = size, r.adoptSwap()
	}
	if host.SwapRoom = 0; host.Swaps {
		host.SwapRoom = max(0, int64(*info.SwapFreeBytes)-size/swapReserve)
	}
	available, mark := int64(*info.MemAvailableBytes), max(int64(*info.MemTotalBytes)/shortShare, leastShort)
	host.Pressure = host.Pressure.next(available, mark)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.host = host
	return min(max(time.Duration(float64(available-mark)/fastestGrowth*float64(time.Second)), glance), period)
}

// next returns the pressure on a host that is short below mark. It falls only with a quarter of that to spare.
func (p Pressure) next(available, mark int64) Pressure {
	switch {
	case available < mark/2, p == Critical && available < mark/2+mark/4:
		return Critical
	case available < mark, p > Ample && available < mark+mark/4:
		return Short
	}
	return Ample
}

// adoptSwap reports whether actors may use the swap that the host has now. They may not if the worker could be paged out with them.
func (r *Reclaimer) adoptSwap() bool {
	swap := FindSwap()
	err := swap.Usable(r.setting)
	if err == nil {
		if err = cgroup.KeepCallerResident(); err != nil {
			err = fmt.Errorf("keep the worker in memory: %w", err)
		}
	}
	if err != nil {
		slog.Info("waiting actors keep all their memory", "reason", err)
		return false
	}
	slog.Info("the cold pages of waiting actors go to swap")
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inMemory = swap.InMemory
	return true
}

// step passes over an actor that cannot be read, as that is ending.
func (r *Reclaimer) step(ctx context.Context, host Host, m *member) {
	has, err := m.Resident()
	cpu, cpuErr := m.CPUTime()
	if errors.Join(err, cpuErr, m.AllowSwap(host.Swaps)) != nil {
		return
	}
	order := m.policy.Step(host, Sample{Resident: has, At: time.Now(), CPU: cpu, CutAt: m.CutAt()})
	if m.obey(order, false); order.Reclaim > 0 && !m.reclaiming.Swap(true) {
		go func() {
			defer m.reclaiming.Store(false)
			r.reclaim(ctx, m, order.Reclaim, host.Pressure)
		}()
	}
}

// reclaim stops early once the pressure is below that at which it was ordered.
func (r *Reclaimer) reclaim(ctx context.Context, m Member, bytes int64, at Pressure) {
	for ; bytes > 0 && r.Host().Pressure >= at && r.turns.Acquire(ctx, 1) == nil; bytes -= piece {
		done := priority.GiveWay()
		err := m.Reclaim(min(bytes, piece))
		done()
		if r.turns.Release(1); err != nil {
			slog.Debug("cannot reclaim an actor's memory", "error", err)
			return
		}
	}
}
