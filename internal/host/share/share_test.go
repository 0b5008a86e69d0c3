package share

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestBusyActorsGetProcessorsOfTheirOwnIfThereAreEnough(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		host := make([]int, rapid.IntRange(2, 32).Draw(t, "processors"))
		for i := range host {
			host[i] = 2 * i
		}
		var claims, busy []*claim
		for range rapid.IntRange(1, 80).Draw(t, "actors") {
			claims = append(claims, &claim{count: rapid.IntRange(1, min(len(host)-1, 4)).Draw(t, "count")})
			balance(host, claims)
		}
		room := len(host)
		for _, c := range rapid.Permutation(claims).Draw(t, "order") {
			if room -= c.count; room >= 0 {
				c.use, busy = float64(c.count), append(busy, c)
			}
		}
		balance(host, claims)
		var taken []int
		for _, c := range busy {
			taken = append(taken, c.cpus...)
		}
		if slices.Sort(taken); len(slices.Compact(slices.Clone(taken))) != len(taken) {
			t.Fatalf("busy actors share processors: %v", taken)
		}
		for _, c := range claims {
			before := c.cpus
			if balance(host, claims); len(before) != c.count || !slices.Equal(before, c.cpus) {
				t.Fatalf("an actor of %d went from %v to %v", c.count, before, c.cpus)
			}
		}
	})
}

func TestMeminfoKeepsItsLengthAndItsLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(0, 1<<42)
		limit := size.Draw(t, "limit")
		text := meminfo(limit, usage{size.Draw(t, "all"), size.Draw(t, "private"), size.Draw(t, "shared")})
		if len(text) != len(meminfo(limit, usage{})) || slices.Contains(text, '-') {
			t.Fatalf("%s", text)
		}
	})
}

func TestALeaseOnMeminfoHoldsNothingUp(t *testing.T) {
	live := liveFile{path: filepath.Join(t.TempDir(), "meminfo")}
	writeErr := os.WriteFile(live.path, []byte("old"), 0o600)
	theirs, err := os.Open(live.path)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	defer theirs.Close()
	lease := func(kind int) error {
		_, err := unix.FcntlInt(theirs.Fd(), unix.F_SETLEASE, kind)
		return err
	}
	if err := lease(unix.F_RDLCK); err != nil {
		t.Fatal(err)
	}
	if err := live.overwrite([]byte("new")); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Fatalf("under a lease: %v", err)
	}
	if err := errors.Join(lease(unix.F_UNLCK), live.overwrite([]byte("new"))); err != nil {
		t.Fatal(err)
	}
	defer live.file.Close()
	if lease(unix.F_RDLCK) == nil {
		t.Error("it can be leased again")
	}
}
