package controller

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/controller/token"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
)

// A term is one controller's time as the leader. It does the scheduler's I/O.
type term struct {
	*server
	ctx      context.Context
	revision int64
	// id is no other term's, even after etcd has been emptied.
	id    uint64
	start time.Time
	// warm is closed once workers have reported, and indexed once every actor has its record, unless its head is damaged.
	// Usable is closed before that if the store keeps failing for some heads: the other actors can then be served.
	warm, usable, indexed chan struct{}
	// leasesChanged tells of a lease that has a new state.
	leasesChanged chan struct{}
	// queued tells the writer that next is not empty.
	queued   chan struct{}
	timer    *time.Timer
	serial   *indexSerial
	requests *request.Book
	checks   *checker
	quotas   *quotaService
	ring     *token.Ring
	// followed names the last recovery of the store since which all heads have been looked at.
	followed atomic.Pointer[string]
	// headTurns orders the changes that users make to one head, by its actor's ID.
	headTurns turns
	clocks    clocks
	// removalsChanged tells of a store node whose removal has begun.
	removalsChanged chan struct{}

	mu    sync.Mutex // Guards the rest.
	sched *placement.Scheduler
	next  batch
	// inFlight cancels commands by their tokens.
	inFlight map[uint64]context.CancelFunc
	// changes holds, by actor, a channel that is closed at its next change.
	changes  map[string]chan struct{}
	watchers map[*routeWatcher]bool
	members  map[string]*presence
	// lastGateway is from the store, and stands in while no gateway is a member.
	lastGateway member
	lifetimes   lifetimes
	epochs      epochLog
}

// A batch is writes to the index, and what waits for them.
type batch struct {
	entries  []entry
	commands []func()
	// synced, if not nil, is closed once the writes are made and the leadership is confirmed.
	synced chan struct{}
}

// lead runs a term, and returns why it ended.
func (s *server) lead(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	x, err := s.loadIndex(ctx)
	if err != nil {
		return err
	}
	t := &term{
		server: s, ctx: ctx, revision: revision, id: rand.Uint64(), start: time.Now(),
		warm: make(chan struct{}), usable: make(chan struct{}), indexed: make(chan struct{}), queued: make(chan struct{}, 1), timer: time.NewTimer(0),
		sched:    placement.New(0, placement.Config{Index: x.Index, Missing: missingFeatures(), Processor: processorKinds(), Seed: rand.Uint64()}),
		inFlight: map[uint64]context.CancelFunc{}, changes: map[string]chan struct{}{},
		watchers: map[*routeWatcher]bool{}, members: map[string]*presence{}, epochs: epochLog{}, serial: newIndexSerial(x),
		leasesChanged: make(chan struct{}, 1), removalsChanged: make(chan struct{}, 1),
	}
	t.quotas, t.ring, t.lifetimes.start = &quotaService{term: t}, token.NewRing(t.store), t.start
	t.followed.Store(&x.recovery)
	for _, r := range x.Actors {
		t.lifetimes.note(r)
	}
	t.checks = newChecker(ctx, s.store, t.observe)
	for _, m := range x.members {
		t.members[m.Name] = &presence{member: m}
	}
	t.requests = request.NewBook(requestIndex{t})
	go t.loadRequests()
	go t.keepTime()
	go t.tellFollowers()
	go t.collectStrays()
	go t.followRecoveries()
	if vouched := s.vouched.Load(); vouched != 0 {
		t.serial.witness(vouched)
	}
	go t.serial.mirror(ctx, s.store)
	go func() {
		switch {
		case await(ctx, t.serial.trusted) != nil:
		case x.complete:
			close(t.usable)
			close(t.indexed)
		default:
			t.rebuild()
		}
	}()
	slog.Info("leading", "actors", len(x.Actors), "workers", len(x.Nodes))
	s.term.Store(t)
	defer s.term.Store(nil)
	s.setLeader(s.Advertise, t.serve())
	return t.write()
}

// look calls f, which changes nothing, with the lock held.
func (t *term) look(f func(now time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(time.Since(t.start))
}

// do calls f with the lock held, and carries out what the scheduler then wants.
func (t *term) do(f func(now time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(t.start)
	f(now)
	ready := t.sched.Ready(now)
	t.timer.Reset(t.sched.Next() - now)
	for _, c := range ready.Leases {
		slog.Info("lease", "node", c.Owner.Node, "lease", c.Owner.Lease, "state", c.State)
		signal(t.leasesChanged)
	}
	for _, name := range ready.Retired {
		t.next.commands = append(t.next.commands, func() { t.retire(name) })
	}
	for _, c := range ready.Checks {
		t.checks.add(c)
	}
	for _, w := range ready.Writes {
		t.next.entries = append(t.next.entries, entryOf(w))
		if w.Actor != nil {
			t.lifetimes.note(*w.Actor)
		}
	}
	for _, c := range ready.Commands {
		ctx, cancel := context.WithCancel(t.ctx)
		t.inFlight[c.Token] = cancel
		t.next.commands = append(t.next.commands, func() { t.command(ctx, c) })
	}
	for _, token := range ready.Abandoned {
		t.endCommandLocked(token)
	}
	for _, id := range ready.Changed {
		if v, ok := t.sched.View(now, id); ok {
			t.epochs.note(v)
		} else {
			delete(t.epochs, id)
		}
		t.notifyLocked(id)
	}
	if len(t.next.entries)+len(t.next.commands) > 0 {
		signal(t.queued)
	}
	if t.sched.Warm() && !isClosed(t.warm) {
		close(t.warm)
	}
}

func (t *term) notifyLocked(id string) {
	if c := t.changes[id]; c != nil {
		close(c)
		delete(t.changes, id)
	}
	for w := range t.watchers {
		w.changed[id] = true
		signal(w.wake)
	}
}

func (t *term) endCommandLocked(token uint64) {
	if cancel := t.inFlight[token]; cancel != nil {
		cancel()
		delete(t.inFlight, token)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (t *term) keepTime() {
	for {
		select {
		case <-t.timer.C:
			t.do(func(time.Duration) {})
		case <-t.ctx.Done():
			return
		}
	}
}

// write commits one batch after another, and releases what waited for each.
func (t *term) write() error {
	for {
		select {
		case <-t.queued:
		case <-t.serial.outdated:
			return t.emptyIndex()
		case <-t.ctx.Done():
			return context.Cause(t.ctx)
		}
		t.mu.Lock()
		b := t.next
		t.next = batch{}
		t.mu.Unlock()
		if len(b.entries) > 0 || b.synced != nil {
			err := t.serial.count(b.entries, func(entries []entry) error { return t.commit(t.ctx, t.revision, entries) })
			if err != nil {
				return err
			}
		}
		for _, command := range b.commands {
			go func() {
				if await(t.ctx, t.serial.trusted) == nil {
					command()
				}
			}()
		}
		if b.synced != nil {
			close(b.synced)
		}
	}
}

// sync returns once all that was decided so far is in the index, and this
// controller is known to have led at some moment after the call.
func (t *term) sync(ctx context.Context) error {
	t.mu.Lock()
	if t.next.synced == nil {
		t.next.synced = make(chan struct{})
	}
	synced := t.next.synced
	t.mu.Unlock()
	signal(t.queued)
	return await(ctx, synced)
}

func await(ctx context.Context, c <-chan struct{}) error {
	select {
	case <-c:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// rebuild makes a record for each head in the store.
func (t *term) rebuild() {
	err := retry.Do(t.ctx, 200*time.Millisecond, 200*time.Millisecond, func() error {
		for id, err := range t.repo.IDs(t.ctx) {
			if err != nil {
				slog.Warn("cannot list the actors in the store", "error", err)
				return err
			}
			t.do(func(time.Duration) { t.sched.Discover(id) })
		}
		return nil
	})
	if err != nil {
		return
	}
	for done := false; !done && timers.Sleep(t.ctx, 20*time.Millisecond) == nil; {
		t.do(func(time.Duration) {
			all, undamaged, hopeful := t.sched.Unindexed()
			if hopeful == 0 && !isClosed(t.usable) {
				close(t.usable)
			}
			if undamaged == 0 && !isClosed(t.indexed) {
				close(t.indexed)
				for w := range t.watchers {
					signal(w.wake)
				}
			}
			if done = all == 0; done {
				t.next.entries = append(t.next.entries, entry{key: completeKey, value: true})
			}
		})
	}
}
