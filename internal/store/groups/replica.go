package groups

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stet-run/stet/internal/store/catalog"
)

type replica struct {
	host    *Host
	group   int
	id      uint64
	ctx     context.Context // ends when the replica is destroyed or the host closed
	stop    context.CancelFunc
	log     *raft.MemoryStorage // the durable log, which is short enough to keep in memory too
	applies queue[*raftpb.Message]
	header  header // owned by Host.writeLogs

	// diverged is set once a leader has shown another entry than one that the replica has applied. It then keeps out.
	diverged atomic.Bool
	// bar is set by [Host.SetBar].
	bar atomic.Pointer[LogEnd]

	applyMu sync.Mutex // held while the group's space is written
	stored  Position   // of the space

	mu       sync.Mutex
	raft     *raft.RawNode
	position Position // as Raft and readers know it
	restored uint64   // index of the last snapshot that Raft accepted
	steered  uint64   // its index at the last call of Host.Steer
	eager    int      // for how many more ticks it stands at once
	// acked says that Raft is answering an acknowledgment. Prompt is for how many more ticks followers hear of each commit at once.
	acked     bool
	prompt    int
	leader    uint64
	term      uint64
	news      chan struct{} // closed when the leader or the term changes
	waiters   map[*waiter]struct{}
	reads     reads
	retention retention
}

// storage offers Raft a snapshot of any applied position. sendSnapshot adds its data.
type storage struct {
	*raft.MemoryStorage
	r *replica
}

func (s storage) Snapshot() (*raftpb.Snapshot, error) { return s.r.position.snapshot(), nil }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	h := s.r.header
	commit := max(h.Commit, s.r.position.Index)
	return &raftpb.HardState{Term: &h.Term, Vote: &h.Vote, Commit: &commit}, s.r.position.Seats.confState(), nil
}

func (h *Host) add(group int, saved savedReplica) (*replica, error) {
	r := &replica{
		host: h, group: group, id: saved.header.ID,
		log: raft.NewMemoryStorage(), applies: newQueue[*raftpb.Message](), header: saved.header,
		stored: saved.position, position: saved.position,
		news: make(chan struct{}), waiters: map[*waiter]struct{}{}, reads: reads{serial: rand.Uint64()},
	}
	start := Position{Index: saved.header.StartIndex, Term: saved.header.StartTerm}
	if err := r.log.ApplySnapshot(start.snapshot()); err != nil {
		return nil, err
	}
	if err := r.log.Append(saved.entries); err != nil {
		return nil, err
	}
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage{r.log, r},
		Applied:                   saved.position.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             256 << 10,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: 16 << 20,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          4 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		Logger:                    Logger{h.cfg.Log.With("group", group)},
	})
	if err != nil {
		return nil, fmt.Errorf("start raft: %w", err)
	}
	r.ctx, r.stop = context.WithCancel(h.ctx)
	h.set(group, r)
	h.wg.Go(r.applyEntries)
	return r, nil
}

// do runs f under r.mu, unless r has stopped, and then starts the work that Raft asks for.
func (r *replica) do(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	f()
	for r.raft.HasReady() {
		r.dispatchLocked(r.raft.Ready())
	}
	r.acked = false
}

func (r *replica) dispatchLocked(rd raft.Ready) {
	if !raft.IsEmptySnap(rd.Snapshot) {
		r.restored = rd.Snapshot.GetMetadata().GetIndex()
	}
	for _, m := range rd.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			r.host.writes.push(write{replica: r, message: m})
		case raftpb.MsgStorageApply:
			r.applies.push(m)
		case raftpb.MsgSnap:
			r.startSnapshotLocked(m)
		default:
			if !r.bars(m) && !r.canWaitLocked(m) {
				r.host.send(r.group, m)
			}
		}
	}
	for _, s := range rd.ReadStates {
		r.confirmLocked(s)
	}
	leader, term := r.leader, max(r.term, rd.GetTerm())
	if rd.SoftState != nil {
		leader = rd.Lead
	}
	if leader != r.leader || term != r.term {
		r.leader, r.term, r.prompt = leader, term, promptTicks
		close(r.news)
		r.news = make(chan struct{})
		r.askLocked()
	}
}

// respondLocked delivers the messages that waited for m's work on the disk.
func (r *replica) respondLocked(m *raftpb.Message) {
	for _, resp := range m.GetResponses() {
		if resp.GetTo() == r.id {
			_ = r.raft.Step(resp) // fails only if this replica has left the group
		} else {
			r.host.send(r.group, resp)
		}
	}
}

// stepLocked hands Raft a message, unless it shows that the group has committed two histories, as it can
// once an old disk was trusted. Raft would go on from both, or never.
func (r *replica) stepLocked(m *raftpb.Message) {
	if r.forgotLocked(m) {
		r.host.cfg.Fail(fmt.Errorf("%w: the leader of group %d has seen its log longer", ErrHole, r.group))
		return
	}
	differs := func(index, term uint64) bool {
		if index > r.position.Index {
			return false
		}
		mine, err := r.log.Term(index)
		return err == nil && mine != term
	}
	if m.GetType() == raftpb.MsgApp &&
		(differs(m.GetIndex(), m.GetLogTerm()) || slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return differs(e.GetIndex(), e.GetTerm()) })) &&
		m.GetTerm() >= r.raft.BasicStatus().GetTerm() {
		r.diverged.Store(true)
		return
	}
	r.yieldLocked(m)
	_ = r.raft.Step(m) // Raft refuses messages from replicas that have left.
	r.acked = m.GetType() == raftpb.MsgAppResp && !m.GetReject()
	if m.GetType() == raftpb.MsgProp || m.GetType() == raftpb.MsgReadIndex {
		r.prompt = promptTicks
	}
}

func (r *replica) tickLocked() {
	r.raft.Tick()
	r.prompt = max(r.prompt-1, 0)
	if r.eager > 0 && r.term <= 1 {
		r.eager--
		_ = r.raft.Campaign() // It fails for no message of this kind.
	}
	if r.reads.age++; r.reads.age >= readRetryTicks {
		r.askLocked()
	}
}

func (r *replica) view(read func(catalog.View) error) error {
	r.mu.Lock()
	hasState := r.position.Index > 0
	r.mu.Unlock()
	snap := r.host.cfg.DB.NewSnapshot()
	defer snap.Close()
	// A replica stops before its space is erased, so if it still runs, snap has the space.
	if !hasState || r.ctx.Err() != nil {
		return catalog.ErrUnavailable
	}
	return read(catalog.View{Reader: snap, Space: catalog.SpaceOf(r.group)})
}
