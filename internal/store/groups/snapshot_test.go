package groups

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/store/budget"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A trio is the hosts of one group. Only the first can be elected.
type trio struct {
	t       *testing.T
	hosts   [3]atomic.Pointer[Host]
	inboxes [3]chan *raftpb.Message
	// gate is read-locked before a snapshot arrives.
	gate              sync.RWMutex
	snapshots, pieces atomic.Int64
	tickets           atomic.Uint64
	failure           atomic.Pointer[error]
}

func (*trio) Applied(int, catalog.Effects) {}
func (*trio) Reset(int)                    {}

func (c *trio) Send(_ int, m *raftpb.Message) {
	if m.GetType() == raftpb.MsgPreVote && roster.NodeOf(m.GetFrom()) != 1 {
		return
	}
	select {
	case c.inboxes[roster.NodeOf(m.GetTo())-1] <- proto.CloneOf(m):
	default:
	}
}

func (c *trio) Deliver(_ context.Context, group int, m *raftpb.Message, pieces Pieces) error {
	c.snapshots.Add(1)
	c.gate.RLock()
	defer c.gate.RUnlock()
	to := c.hosts[roster.NodeOf(m.GetTo())-1].Load()
	return to.Install(group, m, func(emit func([]byte) error) error {
		return pieces(func(piece []byte) error {
			c.pieces.Add(1)
			return emit(piece)
		})
	})
}

func (c *trio) open(node roster.NodeID, disk vfs.FS) (h *Host, end func(), err error) {
	log := slog.New(slog.DiscardHandler)
	db := must(pebble.Open("/meta", &pebble.Options{FS: disk, FormatMajorVersion: pebble.FormatValueSeparation, Logger: Logger{log}}))
	if _, found, _ := loadReplica(db, 0); !found {
		batch, first := db.NewBatch(), roster.Found(1, []roster.Member{{Name: "a", ID: 1}, {Name: "b", ID: 2}, {Name: "c", ID: 3}}, 1)
		c.check(errors.Join(Found(batch, first, node), batch.Commit(pebble.Sync)))
	}
	h, err = Open(c.t.Context(), Config{
		DB: db, FS: disk, PatientFS: disk, Incoming: "/incoming", Node: node, Groups: 1, Stamp: must(LoadStamp(db)),
		Budget: budget.New(disk, "/"), Transport: c, Observer: c, Fail: func(err error) { c.t.Log(err); c.failure.Store(&err) }, Log: log,
	})
	if err != nil {
		return nil, nil, errors.Join(err, db.Close())
	}
	return h, func() { h.Close(); db.Close() }, nil
}

func (c *trio) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// startTrio returns a group whose third replica is benched, and so far behind that it needs a snapshot of several pieces.
func startTrio(t *testing.T, third vfs.FS) *trio {
	c := &trio{t: t}
	for i := range c.inboxes {
		c.inboxes[i] = make(chan *raftpb.Message, 1<<16)
	}
	var pumps sync.WaitGroup
	for i, disk := range []vfs.FS{vfs.NewMem(), vfs.NewMem(), third} {
		h, end, err := c.open(roster.NodeID(i+1), disk)
		c.check(err)
		t.Cleanup(end)
		c.hosts[i].Store(h)
		h.Bench(0, i == 2)
		h.Start()
		pumps.Go(func() {
			for {
				select {
				case m := <-c.inboxes[i]:
					h.Step(0, m)
				case <-t.Context().Done():
					return
				}
			}
		})
	}
	t.Cleanup(func() { pumps.Wait(); c.hosts[0].Load().Close() })
	c.write(3*keepEntries, 8<<10)
	c.write(holdEntries+3*keepEntries, 0)
	return c
}

// write commits so many entries as though they took a long time, and puts the same few hundred keys if they are empty.
func (c *trio) write(entries, size int) {
	leader := c.hosts[0].Load()
	r := leader.replicas[0].Load()
	var writers errgroup.Group
	writers.SetLimit(64)
	for i := range entries {
		writers.Go(func() error {
			r.do(func() { r.retention.since = time.Time{} })
			n := c.tickets.Add(1)
			return leader.Propose(c.t.Context(), 0, &catalog.Command{
				Op: catalog.Put, Ticket: catalog.Ticket{Node: roster.NodeID(n), Run: 1, N: 1}, Oldest: 1,
				Key: fmt.Sprint(size, "/", i%500), Object: catalog.Object{Inline: bytes.Repeat([]byte{1}, size)},
			})
		})
	}
	c.check(writers.Wait())
}

func (c *trio) waitFor(what string, done func() bool) {
	c.t.Helper()
	for start := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			c.t.Fatalf("no %s", what)
		}
	}
}

func (c *trio) catchUp() {
	c.t.Helper()
	c.waitFor("catching up", func() bool { return c.hosts[2].Load().Report(0).Index == c.hosts[0].Load().Report(0).Index })
}

func largeKeys(h *Host) (n int, err error) {
	err = h.View(0, func(v catalog.View) error {
		page, err := v.List(catalog.Query{Prefix: "8192/", Limit: 1000})
		n = len(page.Entries)
		return err
	})
	return n, err
}

func TestOneSnapshotIsEnoughHoweverSlow(t *testing.T) {
	t.Parallel()
	c := startTrio(t, vfs.NewMem())
	c.gate.Lock()
	arrive := sync.OnceFunc(c.gate.Unlock)
	defer arrive()
	c.hosts[2].Load().Bench(0, false)
	c.waitFor("snapshot", func() bool { return c.snapshots.Load() > 0 })
	term := c.hosts[0].Load().Report(0).Term
	c.write(holdEntries+3*keepEntries, 0)
	arrive()
	c.catchUp()
	// A leader that a busy machine has starved steps down, and begins again.
	if n := c.snapshots.Load(); n != 1 && term == c.hosts[0].Load().Report(0).Term {
		t.Errorf("%d snapshots were sent", n)
	}
	if n := must(largeKeys(c.hosts[2].Load())); n != 3*keepEntries || c.pieces.Load() < 3 {
		t.Errorf("%d keys came in %d pieces", n, c.pieces.Load())
	}
}

func TestACrashLeavesASnapshotWholeOrOut(t *testing.T) {
	t.Parallel()
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	var watching atomic.Bool
	c := startTrio(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if watching.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileWrite {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(crashes) % 2), RNG: random}))
		}
		return nil
	})))
	watching.Store(true)
	c.hosts[2].Load().Bench(0, false)
	c.catchUp()
	watching.Store(false)
	mu.Lock()
	defer mu.Unlock()
	for i, crash := range append(crashes, disk.CrashClone(vfs.CrashCloneCfg{})) {
		h, end, err := c.open(3, crash)
		c.check(err)
		at, log := h.Report(0).Index, h.LogEnd(0).Index
		if keys := must(largeKeys(h)); log < at || at == 1 && keys != 0 || at > 1 && keys != 3*keepEntries {
			t.Errorf("crash %d leaves %d keys at index %d, and a log up to %d", i, keys, at, log)
		}
		end()
	}
}

func TestALostSnapshotIsAHole(t *testing.T) {
	t.Parallel()
	c := startTrio(t, vfs.NewMem())
	third := c.hosts[2].Load()
	third.Bench(0, false)
	c.catchUp()
	c.check(checkIngested(third.cfg.DB))
	c.check(third.cfg.DB.Delete(ingestedKey, nil))
	if err := checkIngested(third.cfg.DB); !errors.Is(err, ErrHole) {
		t.Errorf("got %v", err)
	}
}

func TestAReplicaWithAnotherHistoryKeepsOut(t *testing.T) {
	t.Parallel()
	c := startTrio(t, vfs.NewMem())
	second := c.hosts[1].Load()
	c.waitFor("applying", func() bool { return second.Report(0).Index > 1 })
	for _, test := range []struct {
		term uint64
		want bool
	}{{1, false}, {1 << 20, true}} { // A deposed leader may well differ.
		at := second.Report(0)
		second.Step(0, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(roster.ReplicaID(3, 0)), To: &at.Replica, Term: &test.term, Index: &at.Index, LogTerm: new(uint64(1)),
		})
		if second.Diverged(0) != test.want {
			t.Fatalf("after a message of term %d: %v", test.term, !test.want)
		}
	}
	if err := second.Read(t.Context(), 0, func(catalog.View) error { return nil }); err == nil {
		t.Error("it still answers")
	}
}
