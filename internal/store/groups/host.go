// Package groups runs one node's replicas of many Raft groups over one Pebble database.
//
// Raft never waits for the disk. One goroutine appends to all logs and syncs once for
// them all; each replica has another that applies committed entries to its catalog.
//
// Lock order:
//
//	Host.mu
//	  replica.applyMu
//	    replica.mu
package groups

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/budget"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// A group notices a lost leader after 8 to 15 ticks. Short ticks make it rare that two stand at once.
const (
	tick           = 40 * time.Millisecond
	heartbeatTicks = 2
	electionTicks  = 8
)

// A Transport carries Raft's messages to the node of their addressee.
type Transport interface {
	// Send queues a message, or drops it. It never blocks.
	Send(group int, m *raftpb.Message)
	// Deliver sends a snapshot to [Host.Install] and waits for that. Its data is in the pieces.
	Deliver(ctx context.Context, group int, m *raftpb.Message, pieces Pieces) error
}

// An Observer hears how a replica's need for blobs changes, before any reader can tell.
// Its methods must not block.
type Observer interface {
	Applied(group int, effects catalog.Effects)
	// Reset says that the group's state was replaced or removed.
	Reset(group int)
}

// Config is what a [Host] needs.
type Config struct {
	DB *pebble.DB
	// FS has the database, and PatientFS is the same but waits for room. Incoming is a directory on it for snapshots that are arriving.
	FS, PatientFS vfs.FS
	Incoming      string
	Node          roster.NodeID
	Groups        int
	Stamp         *Stamp
	Budget        *budget.Budget
	Transport     Transport
	Observer      Observer
	// Lag, unless nil, returns how long goroutines have had to wait for a processor of late.
	Lag func() time.Duration
	// Fail is told of a failure of the database, after which the host must be closed.
	Fail func(error)
	Log  *slog.Logger
}

// A Host holds a node's replicas, one of each group at most. Goroutines may share it.
type Host struct {
	cfg      Config
	ctx      context.Context
	stop     context.CancelFunc
	wg       sync.WaitGroup
	writes   queue[write]
	splits   queue[struct{}] // a child may be due
	count    atomic.Int64    // of all groups
	transfer chan struct{}   // limits the snapshots being sent
	tables   atomic.Uint64   // numbers the files in Config.Incoming

	replicas []atomic.Pointer[replica]
	// own lists the groups that have one, in order.
	own     atomic.Pointer[[]int]
	benched []atomic.Bool
	// slowdowns has by how many times each group's clock is slowed while it has no leader.
	slowdowns  []atomic.Int64
	commitTime atomic.Int64
	silences   silences

	mu     sync.Mutex // guards floors, and changes of replicas
	floors []uint64   // the least serial that a new replica of each group may have
}

// Open loads the replicas in the database. They keep still until [Host.Start], and stop when ctx ends.
func Open(ctx context.Context, cfg Config) (*Host, error) {
	h := &Host{
		cfg:       cfg,
		writes:    newQueue[write](),
		splits:    newQueue[struct{}](),
		transfer:  make(chan struct{}, 4),
		replicas:  make([]atomic.Pointer[replica], roster.MaxGroups),
		benched:   make([]atomic.Bool, roster.MaxGroups),
		slowdowns: make([]atomic.Int64, roster.MaxGroups),
		silences:  silences{byNode: map[roster.NodeID]silence{}},
		floors:    make([]uint64, roster.MaxGroups),
	}
	if err := errors.Join(checkIngested(cfg.DB), cfg.FS.RemoveAll(cfg.Incoming), cfg.FS.MkdirAll(cfg.Incoming, 0o700)); err != nil {
		return nil, err
	}
	h.ctx, h.stop = context.WithCancel(ctx)
	h.own.Store(new([]int))
	h.count.Store(int64(cfg.Groups))
	for g := range cfg.Groups {
		if err := h.load(g); err != nil {
			h.Close()
			return nil, fmt.Errorf("load group %d: %w", g, err)
		}
	}
	return h, nil
}

func (h *Host) load(group int) error {
	if _, err := record.Load(h.cfg.DB, floorKey(group), &h.floors[group]); err != nil {
		return err
	}
	saved, found, err := loadReplica(h.cfg.DB, group)
	if !found || err != nil {
		return err
	}
	if err := h.finishInstall(group, &saved); err != nil {
		return err
	}
	_, err = h.add(group, saved)
	return err
}

// Start lets time pass for the replicas.
func (h *Host) Start() {
	h.wg.Go(h.writeLogs)
	h.wg.Go(h.foundChildren)
	h.wg.Go(func() {
		for ticks := int64(0); timers.Sleep(h.ctx, timers.UntilBeat(tick)) == nil; ticks++ {
			runtime.Gosched() // On a node that lags, time passes no faster than heartbeats get through its run queue.
			h.silences.tick(h.cfg.Lag == nil || h.cfg.Lag() < calmLag)
			for _, g := range h.Groups() {
				if r := h.replicas[g].Load(); r != nil && !h.Benched(g) {
					r.do(func() {
						if r.watchLocked(); r.leader == r.id { // All leaders' heartbeats leave together.
							for n := 0; n < heartbeatTicks && ticks%heartbeatTicks == 0; n++ {
								r.tickLocked()
							}
						} else if r.leader != 0 || ticks%max(h.slowdowns[g].Load(), 1) == 0 {
							r.tickLocked()
						}
					})
				}
			}
		}
	})
}

// Close stops the replicas. No other call may be in progress.
func (h *Host) Close() {
	h.stop()
	h.wg.Wait()
}

// Bench cuts the local replica of a group off from the others and stops its clock, or undoes that. To them it is dead,
// so they elect another leader. Raft itself would let one whose disk is stuck lead for ever, and take ever fewer proposals.
func (h *Host) Bench(group int, out bool) { h.benched[group].Store(out) }

// PaceElections gives each round of a group's elections at least so long. A round that ends before its votes are synced elects nobody.
func (h *Host) PaceElections(group int, round time.Duration) {
	h.slowdowns[group].Store(1 + int64(round/(electionTicks*tick)))
}

// Benched reports whether the local replica of a group is cut off.
func (h *Host) Benched(group int) bool { return h.benched[group].Load() || h.Diverged(group) }

// Diverged reports whether the local replica of a group has committed other entries than its leader.
func (h *Host) Diverged(group int) bool {
	r := h.replicas[group].Load()
	return r != nil && r.diverged.Load()
}

func (h *Host) send(group int, m *raftpb.Message) {
	if !h.Benched(group) {
		h.cfg.Transport.Send(group, m)
	}
}

// Step hands over a message from another node.
func (h *Host) Step(group int, m *raftpb.Message) {
	// A snapshot counts only through Install.
	if m.GetType() == raftpb.MsgSnap {
		return
	}
	h.silences.hear(roster.NodeOf(m.GetFrom()))
	if r := h.addressee(group, m); r != nil {
		r.do(func() { r.stepLocked(m) })
	}
}

// addressee returns the replica that should get a message, or nil. A leader's message to a replica that is
// new creates it, in place of any older one.
func (h *Host) addressee(group int, m *raftpb.Message) *replica {
	if !h.has(group) || roster.NodeOf(m.GetTo()) != h.cfg.Node || h.Benched(group) {
		return nil
	}
	if r := h.replicas[group].Load(); r != nil && r.id == m.GetTo() {
		if r.bars(m) {
			return nil
		}
		return r
	}
	if t := m.GetType(); t != raftpb.MsgApp && t != raftpb.MsgHeartbeat && t != raftpb.MsgSnap {
		return nil
	}
	return h.create(group, m.GetTo())
}

func (h *Host) create(group int, id uint64) *replica {
	h.mu.Lock()
	defer h.mu.Unlock()
	old := h.replicas[group].Load()
	switch {
	case old != nil && old.id == id:
		return old
	case old != nil && old.id > id, roster.SerialOf(id) < h.floors[group]:
		return nil
	case old != nil:
		h.destroyLocked(old)
	}
	r, err := h.add(group, savedReplica{header: header{ID: id}})
	if err != nil {
		h.cfg.Fail(err)
	}
	return r
}

// Learn takes note of a group's seats as any replica has applied them, and destroys the
// local replica if they prove that it was removed.
func (h *Host) Learn(group int, seats Seats) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.replicas[group].Load(); r != nil && len(seats.Voters) > 0 &&
		seats.Serial >= roster.SerialOf(r.id) && !slices.Contains(seats.All(), r.id) {
		h.destroyLocked(r)
	}
}

func (h *Host) destroyLocked(r *replica) {
	h.cfg.Log.Info("dropping a replica that was removed", "group", r.group)
	r.mu.Lock()
	r.stop()
	r.mu.Unlock()
	h.set(r.group, nil)
	h.floors[r.group] = roster.SerialOf(r.id) + 1
	h.writes.push(write{replica: r, destroy: true})
}

// set makes r, which may be nil, the local replica of a group.
func (h *Host) set(group int, r *replica) {
	own := slices.DeleteFunc(slices.Clone(h.Groups()), func(g int) bool { return g == group })
	if r != nil {
		own = append(own, group)
	} else {
		h.Bench(group, false)
	}
	slices.Sort(own)
	h.replicas[group].Store(r)
	h.own.Store(&own)
}

// Groups returns, in order, those of which the node has a replica. Nobody may modify the result.
func (h *Host) Groups() []int { return *h.own.Load() }

// Leads reports whether the replica takes itself for its group's leader.
func (r Report) Leads() bool { return r.Replica != 0 && r.Leader == r.Replica }

// A Report describes a local replica.
type Report struct {
	Replica uint64 // zero if the node has none
	Position
	Leader uint64 // zero if unknown
}

// Report describes the local replica of a group. Its position is zero until it has a state.
func (h *Host) Report(group int) Report {
	r := h.replicas[group].Load()
	if r == nil {
		return Report{}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	report := Report{Replica: r.id, Position: r.position}
	if !h.Benched(group) {
		report.Leader = r.leader
	}
	return report
}

// Replica returns the ID of the local replica of a group, or zero.
func (h *Host) Replica(group int) uint64 {
	if !h.has(group) {
		return 0
	}
	if r := h.replicas[group].Load(); r != nil {
		return r.id
	}
	return 0
}

// View calls read with the group's state as the local replica has it, which may be old.
// Without a state it fails with [catalog.ErrUnavailable].
func (h *Host) View(group int, read func(catalog.View) error) error {
	r := h.replicas[group].Load()
	if r == nil {
		return catalog.ErrUnavailable
	}
	return r.view(read)
}

// Read calls read with a state that holds every command committed before the call.
func (h *Host) Read(ctx context.Context, group int, read func(catalog.View) error) error {
	r := h.replicas[group].Load()
	if r == nil || h.Benched(group) {
		return catalog.ErrUnavailable
	}
	if err := r.barrier(ctx); err != nil {
		return err
	}
	return r.view(read)
}

// Propose returns a command's result. After [catalog.ErrUnavailable] the command may still
// take effect, and may be proposed again here or through any other replica.
func (h *Host) Propose(ctx context.Context, group int, c *catalog.Command) error {
	r := h.replicas[group].Load()
	if r == nil || h.Benched(group) {
		return catalog.ErrUnavailable
	}
	defer func(began time.Time) {
		h.commitTime.Add((int64(min(time.Since(began), electionTicks*tick)) - h.commitTime.Load()) / 8)
	}(time.Now())
	return r.propose(ctx, c)
}

// CommitTime returns how long the last few proposals have taken.
func (h *Host) CommitTime() time.Duration { return time.Duration(h.commitTime.Load()) }

// A queue is an unbounded mailbox with one reader. Raft's flow control limits what is in it.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	wake  chan struct{}
}

func newQueue[T any]() queue[T] { return queue[T]{wake: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// take waits for items and returns them all, or none once ctx has ended.
func (q *queue[T]) take(ctx context.Context) (items []T) {
	for len(items) == 0 {
		select {
		case <-ctx.Done():
			return nil
		case <-q.wake:
		}
		q.mu.Lock()
		items, q.items = q.items, nil
		q.mu.Unlock()
	}
	return items
}
