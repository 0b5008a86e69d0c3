package store

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/data"
)

type callKind int

const (
	get callKind = iota
	list
	put
	swap // put if the key holds expect
	remove
)

// Values are numbered from 1, and 0 is no object.
type call struct {
	kind          callKind
	key           string
	value, expect int
}

type outcome struct {
	value            int // of a get; of a list, the size
	refused, unknown bool
}

// valueOf returns the bytes of a value. One in four is too large to be inline.
func valueOf(n int) []byte {
	return binary.BigEndian.AppendUint32(content(n, sizeOf(n)-4), uint32(n))
}

func sizeOf(n int) int {
	if n%4 == 0 {
		return min(n, 1) * (data.MaxInline + 1 + n%1000)
	}
	return 100 + n%1000
}

var register = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byKey := map[string][]porcupine.Operation{}
		for _, op := range history {
			key := op.Input.(call).key
			byKey[key] = append(byKey[key], op)
		}
		return slices.Collect(maps.Values(byKey))
	},
	Init: func() any { return 0 },
	Step: func(state, input, output any) (bool, any) {
		held, in, out := state.(int), input.(call), output.(outcome)
		switch {
		case in.kind == get:
			return out.value == held, held
		case in.kind == list:
			return out.value == sizeOf(held), held
		case in.kind == swap && in.expect != held:
			return out.refused || out.unknown, held
		}
		return !out.refused, in.value
	},
}

// A workload keeps clients busy on all nodes, and records what they are told.
type workload struct {
	c      *cluster
	nodes  []*testNode
	start  time.Time
	values atomic.Int64
	stop   context.CancelFunc
	wg     sync.WaitGroup

	mu      sync.Mutex
	history []porcupine.Operation
	keys    map[string]bool
}

func (c *cluster) startWorkload(seed uint64) *workload {
	ctx, stop := context.WithCancel(c.t.Context())
	w := &workload{c: c, nodes: c.nodes, start: time.Now(), stop: stop, keys: map[string]bool{}}
	for id := range 2 * len(c.nodes) {
		w.wg.Go(func() { w.client(ctx, w.nodes[id/2], rand.New(rand.NewPCG(seed, uint64(id)))) })
	}
	c.t.Cleanup(func() { stop(); w.wg.Wait() })
	return w
}

func (w *workload) client(ctx context.Context, n *testNode, rng *rand.Rand) {
	seen := map[string]int{}
	for timers.Sleep(ctx, 5*time.Millisecond) == nil {
		// Keys change with time: each write of unknown outcome doubles the checker's work on its key.
		key := fmt.Sprintf("k%d-%d.", time.Since(w.start)/time.Second, rng.IntN(3))
		in := call{kind: []callKind{get, get, get, list, put, swap, swap, swap, remove}[rng.IntN(9)], key: key}
		if in.kind == put || in.kind == swap {
			in.value, in.expect = int(w.values.Add(1)), seen[key]
		}
		switch out := w.do(n, in); {
		case out.unknown:
			_ = timers.Sleep(ctx, 200*time.Millisecond)
		case in.kind == get:
			seen[key] = out.value
		case in.kind != list && !out.refused:
			seen[key] = in.value
		}
	}
}

func (w *workload) do(n *testNode, in call) (out outcome) {
	ctx, began, outages := w.c.t.Context(), time.Since(w.start), n.outages.Load()
	var err error
	switch in.kind {
	case get:
		var data []byte
		if data, _, err = n.s3.Get(ctx, in.key); errors.Is(err, blob.ErrNotFound) {
			err = nil
		} else if err == nil {
			if out.value = int(binary.BigEndian.Uint32(data[len(data)-4:])); !bytes.Equal(data, valueOf(out.value)) {
				w.c.t.Errorf("get %s: wrong bytes", in.key)
			}
		}
	case list:
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		for o, listErr := range n.s3.List(ctx, in.key) {
			out.value, err = int(o.Size), listErr
		}
	case remove:
		err = n.s3.Delete(ctx, in.key)
	default:
		cond := blob.Condition{Absent: in.kind == swap && in.expect == 0}
		if in.kind == swap && in.expect != 0 {
			cond.ETag = fmt.Sprintf(`"%x"`, md5.Sum(valueOf(in.expect)))
		}
		if _, err = n.s3.Put(ctx, in.key, valueOf(in.value), cond); errors.Is(err, blob.ErrPrecondition) {
			out.refused, err = true, nil
		}
	}
	op := porcupine.Operation{Input: in, Call: int64(began), Return: int64(time.Since(w.start))}
	if err != nil || outages%2 == 1 || n.outages.Load() != outages {
		out, op.Return = outcome{unknown: true}, math.MaxInt64
		if in.kind == get || in.kind == list || errors.Is(err, syscall.ECONNREFUSED) {
			return out
		}
	}
	op.Output = out
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history, w.keys[in.key] = append(w.history, op), true
	return out
}

// progress waits until some more calls have been answered.
func (w *workload) progress() { w.progressUnless(func() bool { return false }) }

func (w *workload) progressUnless(excused func() bool) {
	w.c.t.Helper()
	answered := func() (n int) {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, op := range w.history {
			if op.Input.(call).kind != get && !op.Output.(outcome).unknown {
				n++
			}
		}
		return n
	}
	goal := answered() + 100
	w.c.eventually("serve", func() error {
		if answered() < goal && !excused() {
			return errors.New("no progress")
		}
		return nil
	})
}

// check stops the clients, reads every key once more through a node, and judges the history.
func (w *workload) check(through int) {
	w.c.t.Helper()
	w.stop()
	w.wg.Wait()
	for _, key := range slices.Collect(maps.Keys(w.keys)) {
		w.c.eventually("get "+key, func() error {
			if w.do(w.nodes[through], call{kind: get, key: key}).unknown {
				return errors.New("no answer")
			}
			return nil
		})
	}
	if result := porcupine.CheckOperationsTimeout(register, w.history, patience); result != porcupine.Ok {
		w.c.t.Fatalf("the history of %d calls is %s", len(w.history), result)
	}
	w.c.t.Logf("%d calls are linearizable", len(w.history))
}

func TestLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	for run, size := range []int{3, 5, 3, 5} {
		reboots, end := run < 2, (*cluster).crash
		if reboots {
			end = (*cluster).powerOff
		}
		t.Run(fmt.Sprint(size, " nodes, reboots ", reboots), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			rng := rand.New(rand.NewPCG(uint64(size), 0))
			w := c.startWorkload(uint64(size))
			// A fault lasts until the others have served without its victim, and past an election.
			// They need not if it has overtaken the reboot of another, which now waits for that victim.
			endure := func(victim int) {
				time.Sleep(time.Second)
				w.progressUnless(func() bool {
					return reboots && slices.ContainsFunc(c.all(), func(i int) bool {
						s, _ := c.status(i)
						return i != victim && s.State != Ready && strings.HasPrefix(s.Reason, "only "+c.nodes[victim].cfg.Name+" can tell")
					})
				})
			}
			faults := []func(victim int){
				func(i int) { end(c, rng, i); endure(i); c.start(i) },
				func(i int) { end(c, rng, i); c.start(i) },
				func(i int) { c.isolate(i); endure(i); c.reconnect(i) },
				func(i int) { c.setCut(i, (i+1)%size, true); endure(i); c.reconnect(i) },
				func(i int) { c.waitReady(); c.wipe(i); c.start(i); c.waitReady() },
				func(int) {
					end(c, rng, c.all()...)
					for i := range size {
						c.start(i)
					}
				},
			}
			for range 2 {
				for _, f := range rng.Perm(len(faults)) {
					w.progress()
					faults[f](rng.IntN(size))
				}
			}
			c.waitReady()
			w.check(0)
		})
	}
}

// These cuts are long enough for followers to replace their leader early, and mostly too short for that one to step down.
func TestLinearizableThroughEarlyElections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	rng := rand.New(rand.NewPCG(1, 0))
	w := c.startWorkload(1)
	for range 8 {
		w.progress()
		victim := rng.IntN(3)
		c.isolate(victim)
		time.Sleep(time.Duration(150+rng.IntN(200)) * time.Millisecond)
		c.reconnect(victim)
	}
	c.waitReady()
	w.check(0)
}

func TestNodesComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for range 3 {
		c.add()
	}
	for i := range 3 {
		c.start(i)
	}
	c.waitReady()
	objects := c.fill(0, "old", 60)
	w := c.startWorkload(1)
	remove := func(through, i int) error {
		return c.admin.Remove(t.Context(), c.nodes[through].cfg.PeerListen, c.nodes[i].cfg.Name)
	}
	if err := remove(0, 1); err == nil {
		t.Fatal("a store of three let a node go")
	}
	for i := 3; i < 6; i++ {
		c.start(i)
	}
	c.waitReady(3, 4, 5)
	c.shutDown(2) // one leaves dead, one through itself and one through another
	for _, pair := range [][2]int{{3, 2}, {1, 1}, {4, 0}} {
		c.eventually("remove", func() error { return remove(pair[0], pair[1]) })
	}
	c.waitState(Left, 0, 1)
	c.waitBlobs(0, 0, 1)
	c.wipe(0)
	c.wipe(1)
	c.waitReady(3, 4, 5)
	c.eventually("forget the dead node", func() error {
		if s := must(c.status(3)); len(s.Members) != 3 {
			return fmt.Errorf("members are %v", s.Members)
		}
		return nil
	})
	c.shutDown(5) // what the newcomers have is enough to lose one of them too
	w.progress()
	w.check(3)
	c.expect(4, objects)
}
