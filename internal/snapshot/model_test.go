package snapshot

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func must(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A model gives the seed of each present page of each space. Seed 0 is a page of zeros.
// The bits of a seed from 32 to 47 say which parts are edited, and those above how.
type model map[string]pages

type pages map[uint64]uint64

func content(seed uint64) []byte {
	p := make([]byte, page.Size)
	if uint32(seed) != 0 {
		// Odd seeds do not compress.
		_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(p[:page.Size>>(1-seed%2)])
	}
	for part := range format.PageParts {
		p[part*format.PartSize+part] += byte(seed >> (32 + part) & 1 * (seed >> 48))
	}
	return p
}

func (s pages) ReadAt(p []byte, off int64) (int, error) {
	for i := 0; i < len(p); i += page.Size {
		copy(p[i:], content(s[uint64(off)+uint64(i)]))
	}
	return len(p), nil
}

func (m model) clone() model {
	out := model{}
	for name, s := range m {
		out[name] = maps.Clone(s)
	}
	return out
}

// An instance is a pretend actor: a model, its uncommitted changes and a writer.
type instance struct {
	*Writer
	now     model
	pending map[string]*page.Change
	clock   time.Time
	// whole keeps it to the first format.
	whole bool
	// largeState gives it one that is worth deltas.
	largeState bool
}

func plenty(string) uint64 { return 1 << 30 }

var bg = context.Background()

func newActor(t failer) (*blobtest.Memory, *Repo, *instance) {
	store := blobtest.NewMemory()
	var cluster version.Cluster
	cluster.Raise(version.Current)
	repo := NewRepo(store).WithVersion(&cluster)
	h, err := repo.Heads.Create(bg, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "n1", Lease: "l1"})
	must(t, err)
	return store, repo, resume(t, repo, h, model{})
}

func resume(t failer, repo *Repo, h heads.Head, from model) *instance {
	t.Helper()
	w, _, err := repo.NewWriter(bg, h)
	must(t, err)
	w.retention.agreed = func() bool { return true }
	return &instance{Writer: w, now: from.clone(), pending: map[string]*page.Change{}, clock: time.Now()}
}

// opened returns the writer's base for reading.
func (a *instance) opened() *packstore.Generation {
	g, _ := a.repo.Packs.Open(bg, format.Ref{})
	g.Index = a.base.index
	return g
}

func (a *instance) change(name string) *page.Change {
	if a.now[name] == nil {
		a.now[name] = pages{}
		a.pending[name] = &page.Change{Space: name, Reset: true}
	}
	if a.pending[name] == nil {
		a.pending[name] = &page.Change{Space: name}
	}
	return a.pending[name]
}

func span(first, n uint64) page.Ranges {
	return page.Ranges{{Start: first * page.Size, End: (first + n) * page.Size}}
}

func (a *instance) write(name string, first, n, seed uint64) {
	c := a.change(name)
	c.Written = c.Written.Union(span(first, n))
	for i := first; i < first+n; i++ {
		a.now[name][i*page.Size] = seed * (i + 1)
	}
}

// edit changes a byte in some parts of each page.
func (a *instance) edit(name string, first, n uint64, parts uint16, value byte) {
	c := a.change(name)
	c.Written = c.Written.Union(span(first, n))
	for i := first; i < first+n; i++ {
		a.now[name][i*page.Size] = a.now[name][i*page.Size]&(1<<48-1) ^ uint64(parts)<<32 | uint64(value)<<48
	}
}

func (a *instance) discard(name string, first, n uint64) {
	c := a.change(name)
	c.Written, c.Discarded = c.Written.Subtract(span(first, n)), c.Discarded.Union(span(first, n))
	for i := first; i < first+n; i++ {
		delete(a.now[name], i*page.Size)
	}
}

func (a *instance) cut() Cut {
	a.clock = a.clock.Add(5 * time.Second)
	cut := Cut{State: []byte("state"), At: a.clock, Defer: true, Sequence: uint64(a.clock.UnixMicro())}
	if a.largeState {
		cut.State = stateAt(a.clock)
	}
	if !a.whole {
		cut.Patchable = plenty
	}
	for name := range a.now {
		c := *a.change(name)
		c.Data = a.now[name]
		cut.Changes = append(cut.Changes, c)
	}
	return cut
}

// stateAt returns a state that changes a little with each cut, and wholly now and then.
func stateAt(at time.Time) []byte {
	return append(fmt.Append(nil, at.Unix()), content(uint64(at.Unix()/100*2+1))...)
}

func (a *instance) upload(ctx context.Context) (*Upload, error) {
	u, err := a.Upload(ctx, a.cut())
	if err == nil && !reflect.DeepEqual(u.next.weight, format.WeightOf(u.next.index)) {
		panic("a generation's weight is not that of its index")
	}
	return u, err
}

func (a *instance) commit(ctx context.Context, opts CommitOptions) (heads.Head, error) {
	u, err := a.upload(ctx)
	if err != nil {
		return heads.Head{}, err
	}
	h, err := a.Commit(ctx, u, opts)
	if err == nil {
		clear(a.pending)
		_, _ = a.Compact(ctx) // One that fails must do no harm.
	}
	return h, err
}

func (a *instance) save(t failer) heads.Head {
	t.Helper()
	h, err := a.commit(bg, CommitOptions{})
	must(t, err)
	return h
}

// differs returns an error unless the generation at ref holds exactly want.
func differs(repo *Repo, ref format.Ref, want model) error {
	g, err := repo.Packs.Open(bg, ref)
	if err != nil {
		return err
	}
	if m := g.Manifest; m.StateBase != (format.Ref{}) && m.Packs[m.StateBase.Key].Size == 0 {
		return fmt.Errorf("the manifest lacks %s", m.StateBase.Key)
	}
	for name := range g.Index {
		if len(want[strings.TrimPrefix(name, format.PatchPrefix)]) == 0 {
			return fmt.Errorf("space %s should be empty", name)
		}
	}
	for name, s := range want {
		var mu sync.Mutex
		left := maps.Clone(s)
		err := g.Space(name).Load(bg, page.All(), func(p []byte, off uint64) error {
			mu.Lock()
			defer mu.Unlock()
			for ; len(p) > 0; p, off = p[page.Size:], off+page.Size {
				if seed, ok := left[off]; !ok || !bytes.Equal(p[:page.Size], content(seed)) {
					return fmt.Errorf("%s: wrong page at %#x", name, off)
				}
				delete(left, off)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if len(left) > 0 || g.Space(name).Present().Len() != uint64(len(s))*page.Size {
			return fmt.Errorf("%s: %d pages are missing", name, len(left))
		}
	}
	return nil
}

func headHolds(t failer, repo *Repo, id string, want model) heads.Head {
	t.Helper()
	h, err := repo.Heads.Get(bg, id)
	must(t, err)
	must(t, differs(repo, h.Latest().Manifest, want))
	return h
}

func keys(t failer, store *blobtest.Memory, prefix string) (found []string) {
	for o, err := range store.List(bg, prefix) {
		must(t, err)
		found = append(found, o.Key)
	}
	return found
}
