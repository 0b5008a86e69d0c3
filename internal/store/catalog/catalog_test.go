package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

var replicas = []uint64{1, 2, 3}

// A state is any number of groups in an uncommitted batch.
type state struct{ batch *pebble.Batch }

func openDB(t *testing.T) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s state) apply(group int, c Command) (Code, Effects) {
	txn := SpaceOf(group).Begin(s.batch, 3)
	code := txn.Apply(&c, replicas)
	if err := txn.Finish(); err != nil {
		panic(err)
	}
	return code, txn.Effects
}

func (s state) view(group int) View { return View{s.batch, SpaceOf(group)} }

func ticket(run, n uint64) Ticket { return Ticket{Node: 7, Run: run, N: n} }

func blobPut(t, blob Ticket, holders ...uint64) Command {
	return Command{Ticket: t, Op: Put, Key: "ok", Object: Object{Extents: []Extent{{Blob: blob}}}, Holders: [][]uint64{holders}}
}

func TestRepeatsHaveNoEffectAndTheFirstResult(t *testing.T) {
	db := openDB(t)
	rapid.Check(t, func(t *rapid.T) {
		s := state{db.NewIndexedBatch()}
		var log []Command
		var results []Code
		var held string
		var oldest uint64
		t.Repeat(map[string]func(*rapid.T){
			"propose": func(t *rapid.T) {
				n := uint64(len(log))
				oldest = rapid.Uint64Range(oldest, n).Draw(t, "oldest")
				c := blobPut(ticket(1, n), ticket(1, n+1), 1, 2)
				c.Oldest, c.Object.ETag = oldest, fmt.Sprint(n)
				c.Op = rapid.SampledFrom([]Op{Put, Put, Delete}).Draw(t, "op")
				c.Condition = rapid.SampledFrom([]Condition{{}, {Absent: true}, {ETag: held}, {ETag: "other"}, {NotETag: held}, {NotETag: "other"}}).Draw(t, "condition")
				allowed := (!c.Condition.Absent || held == "") && (c.Condition.ETag == "" || c.Condition.ETag == held) &&
					(held == "" || c.Condition.NotETag != held)
				code, _ := s.apply(0, c)
				if allowed != (code == 0) {
					t.Fatalf("%+v on %q: %v", c.Condition, held, code)
				}
				if allowed {
					held = map[Op]string{Put: c.Object.ETag}[c.Op]
				}
				log, results = append(log, c), append(results, code)
			},
			"repeat": func(t *rapid.T) {
				if len(log) == 0 {
					t.Skip()
				}
				i := rapid.IntRange(0, len(log)-1).Draw(t, "which")
				want := results[i]
				if uint64(i) < oldest {
					want = ErrUnavailable
				}
				if code, effects := s.apply(0, log[i]); code != want || len(effects.Dropped)+len(effects.Wanted) > 0 {
					t.Fatalf("got %d and %+v, want %d", code, effects, want)
				}
			},
			"": func(t *rapid.T) {
				o, _ := s.view(0).Get("ok")
				if extents := must(s.view(0).Extents()); o.ETag != held || !slices.Equal(extents, o.Extents) {
					t.Fatalf("holds %+v and needs %v, want %q", o, extents, held)
				}
			},
		})
	})
}

// Whatever lets a node delete an uncommitted blob also stops that blob's commit.
func TestVoidBlobIsNeverCommitted(t *testing.T) {
	db := openDB(t)
	blob := ticket(1, 5)
	for name, test := range map[string]struct {
		before Command
		void   bool
	}{
		"fenced":        {Command{Ticket: Ticket{Node: 8, Run: 1}, Op: Fence, Blob: ticket(1, 6)}, true},
		"fenced before": {Command{Ticket: Ticket{Node: 8, Run: 1}, Op: Fence, Blob: ticket(1, 4)}, false},
		"given up":      {Command{Ticket: ticket(1, 7), Op: Delete, Settled: 7}, true},
		"still in play": {Command{Ticket: ticket(1, 7), Op: Delete, Settled: 4}, false},
		"restarted":     {Command{Ticket: ticket(2, 1), Op: Delete}, true},
	} {
		s := state{db.NewIndexedBatch()}
		if code, _ := s.apply(0, test.before); code != 0 {
			t.Fatal(code)
		}
		void := must(s.view(0).Void(blob))
		code, _ := s.apply(0, blobPut(ticket(1, 6), blob, 1, 2))
		if void != test.void || void == (code == 0) || void == must(s.view(0).Needs(blob)) {
			t.Errorf("%s: void is %v, and the put gave %v", name, void, code.Err())
		}
	}
}

func TestCopiesCountOnlyOnCurrentReplicas(t *testing.T) {
	s := state{openDB(t).NewIndexedBatch()}
	if code, effects := s.apply(0, blobPut(ticket(1, 2), ticket(1, 1), 1, 9)); !errors.Is(code, ErrVoid) || len(effects.Dropped) != 1 {
		t.Errorf("with one copy left: %v, %+v", code.Err(), effects)
	}
	if code, effects := s.apply(0, blobPut(ticket(1, 4), ticket(1, 3), 1, 2, 9)); code != 0 || len(effects.Wanted) != 1 {
		t.Errorf("with two copies elsewhere: %v, %+v", code.Err(), effects)
	}
}

func TestMergedPagesListEverythingOnce(t *testing.T) {
	db := openDB(t)
	const groups = 3
	text := func(most int) *rapid.Generator[string] {
		return rapid.StringOfN(rapid.RuneFrom([]rune("ab/")), 0, most, -1)
	}
	rapid.Check(t, func(t *rapid.T) {
		s := state{db.NewIndexedBatch()}
		q := Query{Prefix: "o" + text(2).Draw(t, "prefix"), After: "o" + text(3).Draw(t, "after"), Delimiter: text(2).Draw(t, "delimiter")}
		q.Limit = rapid.IntRange(1, 4).Draw(t, "limit")
		want := map[string]bool{}
		for n, name := range rapid.SliceOfN(text(5), 0, 60).Draw(t, "names") {
			key := "o" + name
			if code, _ := s.apply(GroupOf(key, groups), Command{Ticket: ticket(1, uint64(n)), Op: Put, Key: key}); code != 0 {
				t.Fatal(code)
			}
			if rest, ok := strings.CutPrefix(key, q.Prefix); ok {
				if i := strings.Index(rest, q.Delimiter); q.Delimiter != "" && i >= 0 {
					key = q.Prefix + rest[:i] + q.Delimiter
				}
				if key > q.After {
					want[key] = true
				}
			}
		}
		var got []string
		for more := true; more; {
			var pages []Page
			for g := range groups {
				pages = append(pages, must(s.view(g).List(q)))
			}
			page := Merge(pages, 5)
			for _, e := range page.Entries {
				got, q.After = append(got, e.Key), e.Key
			}
			more = page.More
		}
		if want := slices.Sorted(maps.Keys(want)); !slices.Equal(got, want) {
			t.Fatalf("listed %q, want %q", got, want)
		}
	})
}
