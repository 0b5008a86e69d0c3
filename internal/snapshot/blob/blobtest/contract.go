package blobtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Contract checks everything that Stet assumes of a store. It writes under "contract/".
func Contract(t *testing.T, s blob.Store) {
	for name, check := range map[string]func(*testing.T, Settled, string){
		"reads": checkReads, "conditions": checkConditions, "create race": checkCreateRace, "list": checkList,
		"commits": checkCommits, "commit race": checkCommitRace,
	} {
		t.Run(name, func(t *testing.T) { check(t, Settled{s}, "contract/"+name) })
	}
	if err := blob.Probe(t.Context(), s); err != nil {
		t.Errorf("probe: %v", err)
	}
}

func noise(seed byte, n int) []byte {
	p := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(p)
	return p
}

func put(t *testing.T, s Settled, key string, data []byte, cond blob.Condition, want error) string {
	t.Helper()
	etag, err := s.Put(t.Context(), key, data, cond)
	if !errors.Is(err, want) {
		t.Fatalf("put %s with %+v: got %v, want %v", key, cond, err, want)
	}
	return etag
}

func holds(t *testing.T, s Settled, key string, want []byte, wantTag string) {
	t.Helper()
	got, etag, err := s.Get(t.Context(), key)
	if err != nil || !bytes.Equal(got, want) || etag != wantTag {
		t.Fatalf("get %s: %d bytes, tag %s, error %v; want %d bytes, tag %s", key, len(got), etag, err, len(want), wantTag)
	}
}

func checkReads(t *testing.T, s Settled, key string) {
	for _, size := range []int{0, 1, 5000, 3<<20 + 17} {
		data := noise(1, size)
		holds(t, s, key, data, put(t, s, key, data, blob.Condition{}, nil))
		for _, r := range [][2]int{{0, size}, {size / 3, size / 2}, {size / 2, size}} {
			p := make([]byte, r[1]-r[0])
			if err := s.ReadAt(t.Context(), key, p, int64(r[0])); err != nil || !bytes.Equal(p, data[r[0]:r[1]]) {
				t.Fatalf("read %v of %d bytes: wrong bytes or %v", r, size, err)
			}
		}
		if s.Store.ReadAt(t.Context(), key, make([]byte, size+1), 0) == nil {
			t.Fatalf("a read past the end of %d bytes succeeded", size)
		}
	}
	if err := s.ReadAt(t.Context(), key+"/missing", make([]byte, 1), 0); !errors.Is(err, blob.ErrNotFound) {
		t.Fatalf("read of a missing key: %v", err)
	}
}

func checkConditions(t *testing.T, s Settled, key string) {
	first := put(t, s, key, []byte("1"), blob.Condition{Absent: true}, nil)
	put(t, s, key, []byte("x"), blob.Condition{Absent: true}, blob.ErrPrecondition)
	second := put(t, s, key, []byte("2"), blob.Condition{ETag: first}, nil)
	put(t, s, key, []byte("x"), blob.Condition{ETag: first}, blob.ErrPrecondition)
	holds(t, s, key, []byte("2"), second)
	for range 2 {
		if err := s.Delete(t.Context(), key); err != nil {
			t.Fatal(err)
		}
	}
	put(t, s, key, []byte("x"), blob.Condition{ETag: second}, blob.ErrPrecondition)
	if _, _, err := s.Get(t.Context(), key); !errors.Is(err, blob.ErrNotFound) {
		t.Fatalf("a swap brought a deleted key back: %v", err)
	}
}

func checkCreateRace(t *testing.T, s Settled, key string) {
	const size = 1 << 20
	var tags [32]string
	var errs [32]error
	var wg sync.WaitGroup
	for i := range tags {
		wg.Go(func() { tags[i], errs[i] = s.Put(t.Context(), key, noise(byte(i), size), blob.Condition{Absent: true}) })
	}
	wg.Wait()
	winner := slices.Index(errs[:], nil)
	if winner < 0 || slices.Contains(errs[winner+1:], nil) {
		t.Fatalf("want exactly one winner: %v", errs)
	}
	holds(t, s, key, noise(byte(winner), size), tags[winner])
}

// Beside returns a key with this prefix that a store can commit together with head.
func Beside(s blob.Store, head, prefix string) string {
	for n := 0; ; n++ {
		if key := fmt.Sprint(prefix, "-", n); s.Group(key) == s.Group(head) {
			return key
		}
	}
}

func checkCommits(t *testing.T, s Settled, head string) {
	etag, last := put(t, s, head, []byte("first"), blob.Condition{Absent: true}, nil), ""
	for i, size := range []int{1, 70_000, blob.MaxCarried - 1, blob.MaxCarried, 5, 5, 5} {
		c := blob.Commit{PackKey: Beside(s, head, fmt.Sprint(head, i)), Pack: noise(byte(i), size), Key: head, Data: fmt.Appendf(nil, "%*d", 30_000*i, i), Condition: blob.Condition{ETag: etag}}
		if size == 5 {
			c.PackKey = fmt.Sprint(head, i) // It lies anywhere.
		}
		if last != "" {
			c.Drop = []string{last, Beside(s, head, head+"/missing")}
		}
		var err error
		if etag, err = s.Commit(t.Context(), c); err != nil {
			t.Fatalf("commit of %d bytes: %v", size, err)
		}
		holds(t, s, head, c.Data, etag)
		if got, _, err := s.Get(t.Context(), c.PackKey); err != nil || !bytes.Equal(got, c.Pack) {
			t.Fatalf("a pack of %d bytes has %d: %v", size, len(got), err)
		}
		if _, _, err := s.Get(t.Context(), cmp.Or(last, head+"/missing")); !errors.Is(err, blob.ErrNotFound) {
			t.Fatalf("a dropped pack: %v", err)
		}
		last = c.PackKey
	}
	for _, stale := range []blob.Commit{{Key: head, Condition: blob.Condition{ETag: `"0"`}}, {Key: head, Condition: blob.Condition{Absent: true}}, {Key: head + "/missing", Condition: blob.Condition{ETag: etag}}} {
		if _, err := s.Commit(t.Context(), stale); !errors.Is(err, blob.ErrPrecondition) {
			t.Fatalf("%+v: %v", stale, err)
		}
	}
	put(t, s, head, []byte("a plain swap follows a commit"), blob.Condition{ETag: etag}, nil)
	if _, err := s.Commit(t.Context(), blob.Commit{Drop: []string{last}}); err != nil || s.ReadAt(t.Context(), last, make([]byte, 1), 0) == nil {
		t.Fatalf("a commit that only drops: %v", err)
	}
}

// Commits that travel together succeed or fail alone, and race with plain swaps too.
// checkCommitRace names no pack as if its head were a folder, which Stet never does and SeaweedFS refuses.
func checkCommitRace(t *testing.T, s Settled, prefix string) {
	var wg sync.WaitGroup
	var mayHaveWon [8][6]bool
	for h := range mayHaveWon {
		head := fmt.Sprint(prefix, h)
		cond := blob.Condition{ETag: put(t, s, head, nil, blob.Condition{}, nil)}
		var winners atomic.Int64
		for i := range mayHaveWon[h] {
			c := blob.Commit{PackKey: Beside(s, head, fmt.Sprint(head, "-pack/", i)), Pack: noise(byte(i), 20_000), Key: head, Data: []byte{byte(i)}, Condition: cond}
			wg.Go(func() {
				commit := s.Store.Commit
				if i == 5 {
					commit = func(ctx context.Context, c blob.Commit) (string, error) { return blob.CommitInTurn(ctx, s.Store, c) }
				}
				// A swap that was sent to two servers may end in doubt, and is then repeated.
				outcome := blob.Retry(t.Context(), len(c.Pack), func(context.Context) error {
					_, err := commit(t.Context(), c)
					mayHaveWon[h][i] = mayHaveWon[h][i] || !errors.Is(err, blob.ErrPrecondition)
					return err
				})
				if errors.Is(outcome, blob.ErrPrecondition) {
					return
				}
				data, _, err := s.Get(t.Context(), head)
				pack, _, failed := s.Get(t.Context(), c.PackKey)
				if winners.Add(1) > 1 || !bytes.Equal(data, c.Data) || !bytes.Equal(pack, c.Pack) {
					t.Errorf("%s: commit %d was not refused, and is not the one winner: %v", head, i, errors.Join(outcome, err, failed))
				}
			})
		}
	}
	wg.Wait()
	// A repetition may be refused because the first attempt has landed, so the winner is checked here too.
	for h, rivals := range mayHaveWon {
		head := fmt.Sprint(prefix, h)
		data, _, err := s.Get(t.Context(), head)
		if err != nil || len(data) != 1 || !rivals[data[0]] {
			t.Fatalf("%s holds %v, %v; the commits that were not refused are %v", head, data, err, rivals)
		}
		if pack, _, err := s.Get(t.Context(), Beside(s, head, fmt.Sprint(head, "-pack/", data[0]))); !bytes.Equal(pack, noise(data[0], 20_000)) {
			t.Errorf("%s lacks its winner's pack: %v", head, err)
		}
	}
}

func checkList(t *testing.T, s Settled, prefix string) {
	want := make([]blob.Object, 1100) // More than S3 puts on one page.
	errs := make([]error, len(want))
	var wg sync.WaitGroup
	for lane := range 20 {
		wg.Go(func() {
			for i := lane; i < len(want); i += 20 {
				want[i] = blob.Object{Key: fmt.Sprintf("%s/%04d", prefix, i), Size: int64(i % 7)}
				_, errs[i] = s.Put(t.Context(), want[i].Key, make([]byte, i%7), blob.Condition{})
			}
		})
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	put(t, s, prefix+"-neighbour", nil, blob.Condition{}, nil)
	var got []blob.Object
	for o, err := range s.List(t.Context(), prefix+"/") {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, o)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("listed %d objects, want the %d that were put, in order", len(got), len(want))
	}
}
