package stage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
)

func open(t testing.TB, budget *Budget) *Stage {
	s, err := Open(t.TempDir(), budget)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// content returns n pages, each filled with its own stamp, counting up from first.
func content(first, n uint64) []byte {
	var p []byte
	for i := range n {
		p = append(p, bytes.Repeat(binary.LittleEndian.AppendUint64(nil, first+i), page.Size/8)...)
	}
	return p
}

// A model holds the stamp of each present page of each space.
type model map[string]map[uint64]uint64

func (m model) space(name string) map[uint64]uint64 {
	if m[name] == nil {
		m[name] = map[uint64]uint64{}
	}
	return m[name]
}

func (m model) discard(name string, pages ...page.Range) {
	maps.DeleteFunc(m.space(name), func(off, _ uint64) bool { return page.Ranges(pages).Contains(off) })
}

func (m model) apply(t rapid.TB, changes []page.Change) model {
	next := model{}
	for _, c := range changes {
		if !c.Reset {
			next[c.Space] = maps.Clone(m[c.Space])
		}
		next.discard(c.Space, c.Discarded...)
		for _, r := range c.Written {
			p := make([]byte, r.Len())
			if _, err := c.Data.ReadAt(p, int64(r.Start)); err != nil {
				t.Fatal(err)
			}
			for off := r.Start; off < r.End; off, p = off+page.Size, p[page.Size:] {
				stamp := binary.LittleEndian.Uint64(p)
				if !bytes.Equal(p[:page.Size], content(stamp, 1)) {
					t.Fatalf("page %#x of %s is torn", off, c.Space)
				}
				next.space(c.Space)[off] = stamp
			}
		}
	}
	return next
}

func TestCommitsFollowTheModel(t *testing.T) {
	dir := t.TempDir()
	names := []string{"a", "b"}
	rapid.Check(t, func(t *rapid.T) {
		budget := NewBudget(rapid.SampledFrom([]int64{0, blockSize, 1 << 30}).Draw(t, "budget"))
		s, err := Open(dir, budget)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		actor, committed, stamp := model{}, model{}, uint64(1)
		calm, forgo := func() {}, func() {}
		name := rapid.SampledFrom(names)
		pages := rapid.Custom(func(t *rapid.T) page.Ranges {
			var rs []page.Range
			for range rapid.IntRange(1, 3).Draw(t, "ranges") {
				start := rapid.SampledFrom([]uint64{0, 1 << 46}).Draw(t, "base") + page.Size*rapid.Uint64Range(0, 1100).Draw(t, "start")
				rs = append(rs, page.Range{Start: start, End: start + page.Size*rapid.Uint64Range(1, 300).Draw(t, "pages")})
			}
			return page.Normalize(rs)
		})
		cut := func(t *rapid.T) model {
			got := committed.apply(t, s.Changes(names))
			for _, n := range names {
				if !maps.Equal(got.space(n), actor.space(n)) {
					t.Fatalf("space %s differs from the model", n)
				}
			}
			return got
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				n, rs := name.Draw(t, "space"), pages.Draw(t, "pages")
				if err := s.WritePages(n, rs, content(stamp, rs.Len()/page.Size)); err != nil {
					t.Fatal(err)
				}
				for _, r := range rs {
					for off := r.Start; off < r.End; off, stamp = off+page.Size, stamp+1 {
						actor.space(n)[off] = stamp
					}
				}
			},
			"discard": func(t *rapid.T) {
				n, rs := name.Draw(t, "space"), rapid.OneOf(pages, rapid.Just(page.All())).Draw(t, "pages")
				s.Discard(n, rs...)
				actor.discard(n, rs...)
			},
			"reset": func(t *rapid.T) {
				n := name.Draw(t, "space")
				s.Reset(n)
				delete(actor, n)
			},
			"expect":  func(t *rapid.T) { s.Expect(rapid.Int64Range(0, 1<<40).Draw(t, "expected")) },
			"await":   func(t *rapid.T) { forgo = s.AwaitRoom(t.Context(), rapid.Int64Range(0, 4*blockSize).Draw(t, "room")) },
			"forgo":   func(*rapid.T) { forgo() },
			"evict":   func(t *rapid.T) { s.Evict(t.Context()) },
			"reserve": func(t *rapid.T) { s.Reserve(rapid.Int64Range(0, 2*blockSize).Draw(t, "reserve")) },
			"hurry": func(*rapid.T) {
				calm()
				calm = s.Hurry()
			},
			"calm":          func(*rapid.T) { calm() },
			"failed commit": func(t *rapid.T) { cut(t) },
			"commit": func(t *rapid.T) {
				committed = cut(t)
				s.Committed()
				if memory, disk := s.Usage(); memory+disk+budget.Used()+budget.promised != 0 {
					t.Fatalf("an empty stage holds %d bytes of memory and %d of disk", memory, disk)
				}
			},
			"": func(t *rapid.T) {
				if memory, _ := s.Usage(); memory != budget.Used() || memory+budget.promised > budget.total {
					t.Fatalf("%d bytes in memory, %d of a budget of %d in use", memory, budget.Used(), budget.total)
				}
			},
		})
	})
}

func TestGoroutinesShareAStage(t *testing.T) {
	s := open(t, NewBudget(2*blockSize))
	const writers, each = 8, 300
	var g errgroup.Group
	for w := range uint64(writers) {
		g.Go(func() error {
			return errors.Join(s.Write("a", w*each*page.Size, content(0, each)), s.Write("a", w*each*page.Size, content(w*each, each)))
		})
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
	data := s.Changes([]string{"a"})[0].Data
	for w := range uint64(writers) {
		g.Go(func() error {
			got := make([]byte, each*page.Size-1)
			_, err := data.ReadAt(got, int64(w*each*page.Size+1))
			if !bytes.Equal(got, content(w*each, each)[1:]) {
				t.Errorf("writer %d's pages differ", w)
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestSpillIsBoundedAndBypassesThePageCache(t *testing.T) {
	s := open(t, NewBudget(0))
	const live = 2048
	p := content(0, live)
	// Each round leaves one more page behind, which pins its part of the file.
	for round := range uint64(20) {
		if err := s.Write("a", round*page.Size, p[round*page.Size:]); err != nil {
			t.Fatal(err)
		}
	}
	_, size := s.Usage()
	if size != growPages*page.Size {
		t.Errorf("%d bytes spilled for %d of pages", size, len(p))
	}
	got := model{}.apply(t, s.Changes([]string{"a"}))
	for i := range uint64(live) {
		if got["a"][i*page.Size] != i {
			t.Fatalf("page %d is wrong", i)
		}
	}
	var fs unix.Statfs_t
	var cached unix.Cachestat_t
	fd := s.disk.file.Fd()
	if err := errors.Join(unix.Fstatfs(int(fd), &fs), unix.Cachestat(uint(fd), &unix.CachestatRange{}, &cached, 0)); err != nil {
		t.Fatal(err)
	}
	if cached.Cache != 0 && fs.Type != unix.TMPFS_MAGIC {
		t.Errorf("%d pages of the spill are cached", cached.Cache)
	}
}

// fill writes so many new blocks, and returns how many the stage then has in memory.
func fill(t *testing.T, s *Stage, name string, blocks uint64) int64 {
	t.Helper()
	if err := s.Fill(name, page.Ranges{{End: blocks * blockSize}}, func([]Place) {}); err != nil {
		t.Fatal(err)
	}
	memory, _ := s.Usage()
	return memory / blockSize
}

func TestALargeStageLeavesRoomThatOnlyAPauseMayTake(t *testing.T) {
	budget := NewBudget(16 * blockSize)
	large, small := open(t, budget), open(t, budget)
	got := []int64{fill(t, large, "a", 16), fill(t, small, "a", 1)}
	defer large.Hurry()()
	if got = append(got, fill(t, large, "b", 2)); !slices.Equal(got, []int64{14, 1, 15}) {
		t.Errorf("the stages had %v blocks", got)
	}
}

func TestWritesThatCannotFitLeaveMemoryForLaterOnes(t *testing.T) {
	s := open(t, NewBudget(16*blockSize))
	if s.Expect(1<<30) || fill(t, s, "a", 8) > 1 || !s.Expect(8*blockSize) || fill(t, s, "a", 8) != 8 {
		t.Error("the memory went to the wrong writes")
	}
}

func TestStagesLeaveAHostHalfOfItsMemory(t *testing.T) {
	budget := NewBudget(1 << 30)
	budget.available = func() int { return 4*slightUse - int(budget.used) }
	if s := open(t, budget); s.Expect(2*slightUse) || !s.Expect(slightUse*3/2) {
		t.Error("the budget does not go by the host")
	}
}

func TestLargeCutsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(16 * blockSize)
		first, second, third := open(t, budget), open(t, budget), open(t, budget)
		done := first.AwaitRoom(t.Context(), 100*blockSize) // No commit could give it more.
		time.AfterFunc(time.Second, func() { fill(t, first, "a", 10); done() })
		time.AfterFunc(2*time.Second, first.Committed)
		began := time.Now()
		second.AwaitRoom(t.Context(), 10*blockSize)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		third.AwaitRoom(ctx, 10*blockSize)
		if waited := time.Since(began); waited != 62*time.Second || fill(t, third, "a", 10) > 6 || fill(t, second, "a", 10) != 10 {
			t.Errorf("after %v, the stages hold %d and %d bytes", waited, second.ram.size(), third.ram.size())
		}
	})
}

func TestAnEvictionThatCannotSpillShedsAllPages(t *testing.T) {
	s := open(t, NewBudget(2*blockSize))
	fill(t, s, "a", 3)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s.Evict(ctx)
	memory, disk := s.Usage()
	if lost := s.Reclaim("a"); memory+disk > 0 || lost.Len() != 3*blockSize || len(s.Changes([]string{"a"})[0].Written) > 0 || fill(t, s, "a", 1) != 1 {
		t.Errorf("it held %d bytes of memory and %d of disk, and had shed %v", memory, disk, lost)
	}
}

func TestChangesForgetSpacesThatAreNotLive(t *testing.T) {
	s := open(t, NewBudget(1<<30))
	if err := errors.Join(s.Write("gone", 0, content(1, 1)), s.Write("short", 0, []byte("x"))); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, page.Size)
	if _, err := s.Changes([]string{"short"})[0].Data.ReadAt(got, 0); err != nil || string(bytes.TrimRight(got, "\x00")) != "x" {
		t.Errorf("a short write reads back as %q, %v", got[:8], err)
	}
	if c := s.Changes([]string{"gone"})[0]; len(c.Written) != 0 {
		t.Errorf("a forgotten space has pages %v", c.Written)
	}
}

func TestBadCallsAreErrors(t *testing.T) {
	s := open(t, NewBudget(1<<30))
	if err := s.Write("a", 0, content(1, 1)); err != nil {
		t.Fatal(err)
	}
	data := s.Changes([]string{"a"})[0].Data
	_, absent := data.ReadAt(make([]byte, 2*page.Size), 0)
	unaligned, short := s.Write("a", 1, content(1, 1)), s.WritePages("a", page.Ranges{{End: page.Size}}, nil)
	s.Close()
	_, late := data.ReadAt(make([]byte, 1), 0)
	_, notDir := Open(os.DevNull, NewBudget(0))
	if i := slices.Index([]error{absent, unaligned, short, late, notDir, s.Write("a", 0, content(1, 1))}, nil); i >= 0 {
		t.Errorf("bad call %d succeeded", i)
	}
}

func BenchmarkWrite(b *testing.B) {
	for name, budget := range map[string]int64{"memory": 1 << 30, "disk": 0} {
		b.Run(name, func(b *testing.B) {
			s, p := open(b, NewBudget(budget)), Buffer(512<<10)
			b.SetBytes(512 * int64(len(p)))
			for b.Loop() {
				for i := range uint64(512) {
					if err := s.Write("a", i*uint64(len(p)), p); err != nil {
						b.Fatal(err)
					}
				}
				s.Committed()
			}
		})
	}
}

func TestBudgetGivesBackMemoryThatStaysIdle(t *testing.T) {
	for hot, life := range map[bool]time.Duration{false: idleLife, true: hotIdleLife} {
		synctest.Test(t, func(t *testing.T) {
			b := NewBudget(4 * blockSize)
			idle := func() int {
				b.mu.Lock()
				defer b.mu.Unlock()
				return len(b.idle)
			}
			if hot {
				promised, _ := b.promise(blockSize, 0)
				b.forgo(promised)
			}
			take := func() []byte { return b.take(0, false) }
			b.give(take(), take(), take())
			b.give(take())
			for _, want := range []int{3, 1, 0} {
				if got := idle(); got != want {
					t.Fatalf("with a life of %v, %d blocks are idle, want %d", life, got, want)
				}
				time.Sleep(life)
				synctest.Wait()
			}
		})
	}
}

// BenchmarkReadBack reads a spilled dirty set that three rounds of random writes left.
func BenchmarkReadBack(b *testing.B) {
	const size, piece = 1 << 30, 4 << 20
	s, p, random := open(b, NewBudget(0)), Buffer(piece), rand.New(rand.NewPCG(1, 2))
	for _, percent := range []int{70, 20, 5} {
		for start := uint64(0); start < size; start += piece {
			var pages page.Ranges
			for off := start; off < start+piece; off += 4 * page.Size {
				if random.IntN(100) < percent {
					pages = pages.Append(page.Range{Start: off, End: off + 4*page.Size})
				}
			}
			if err := s.WritePages("a", pages, p[:pages.Len()]); err != nil {
				b.Fatal(err)
			}
		}
	}
	for b.Loop() {
		c := s.Changes([]string{"a"})[0]
		b.SetBytes(int64(c.Written.Len()))
		var g errgroup.Group
		g.SetLimit(8)
		for start := uint64(0); start < size; start += piece {
			g.Go(func() (err error) {
				buf := make([]byte, page.Size)
				for _, r := range c.Written.Intersect(page.Ranges{{Start: start, End: start + piece}}) {
					for off := r.Start; off < r.End && err == nil; off += page.Size {
						_, err = c.Data.ReadAt(buf, int64(off))
					}
				}
				return err
			})
		}
		if err := g.Wait(); err != nil {
			b.Fatal(err)
		}
	}
}

func TestNoCutWaitsForTheMemoryOfAnUploadThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(16 * blockSize)
		hung, other := open(t, budget), open(t, budget)
		wait := func() time.Duration {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			began := time.Now()
			other.AwaitRoom(ctx, 10*blockSize)()
			return time.Since(began)
		}
		for range 2 {
			fill(t, hung, "a", 10)
			hung.Changes([]string{"a"})
			early := wait()
			if time.Sleep(time.Minute); early == 0 || wait() != 0 {
				t.Errorf("a cut waits %v at first, and %v after a minute", early, wait())
			}
			hung.Committed()
		}
	})
}
