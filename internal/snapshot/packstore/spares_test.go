package packstore

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func packOf(letter string, pages int) []byte {
	return bytes.Repeat([]byte(letter), pages*page.Size+100)
}

func none(string) bool { return false }

func filesOf(t *testing.T, s *Spool) int {
	entries, err := os.ReadDir(s.dir)
	must(t, err)
	return len(entries)
}

func expectContent(t *testing.T, f *os.File, want []byte) {
	t.Helper()
	got, err := io.ReadAll(f)
	must(t, err)
	must(t, f.Close())
	if !bytes.Equal(got, want) {
		t.Errorf("a pack has %d bytes that begin %.1q, and should have %d of %.1q", len(got), got, len(want), want)
	}
}

func TestASpoolWritesNewPacksOverDeadOnes(t *testing.T) {
	s := NewSpool(filepath.Join(t.TempDir(), "spool"))
	must(t, s.put("first", packOf("f", 5)))
	dead, err := os.Open(cachePath(s.dir, "first"))
	must(t, err)
	for key, pages := range map[string]int{"shorter": 2, "longer": 9} {
		s.Retain(none)
		must(t, s.put(key, packOf(key[:1], pages)))
		f, _, err := s.Open(key)
		must(t, err)
		expectContent(t, f, packOf(key[:1], pages))
	}
	s.Retain(none)
	must(t, s.put("last", packOf("z", 3)))
	expectContent(t, dead, packOf("z", 3))
}

func TestAPackThatIsBeingSentIsNotWrittenOver(t *testing.T) {
	s := NewSpool(filepath.Join(t.TempDir(), "spool"))
	must(t, s.put("old", packOf("o", 3)))
	sending, _, err := s.Open("old")
	must(t, err)
	s.Retain(none)
	must(t, s.put("new", packOf("n", 3)))
	expectContent(t, sending, packOf("o", 3))
	if _, _, err := s.Open("old"); !os.IsNotExist(err) || filesOf(t, s) != 1 {
		t.Errorf("the spool has %d files, and opening the dead pack gives %v", filesOf(t, s), err)
	}
}

func TestASpoolGivesBackTheRoomOfDeadPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSpool(filepath.Join(t.TempDir(), "spool"))
		for _, key := range []string{"live", "dead", "failed"} {
			must(t, s.put(key, packOf("x", 1)))
		}
		s.Retain(func(key string) bool { return key != "dead" })
		s.Abandon("failed")
		if n := filesOf(t, s); n != 1 {
			t.Errorf("after a failure, the spool has %d files for one pack", n)
		}
		s.Retain(none)
		time.Sleep(20 * time.Second)
		synctest.Wait()
		if n := filesOf(t, s); n != 0 {
			t.Errorf("an idle spool keeps %d files", n)
		}
	})
}

// A memoryTally is an allowance of no disk, and of memory up to its limit.
type memoryTally struct{ held, limit int64 }

func (a *memoryTally) AddDisk(int64) bool { return false }

func (a *memoryTally) AddMemory(bytes int64) bool {
	if a.held+bytes > a.limit {
		return false
	}
	a.held += bytes
	return true
}

func TestAFollowerWritesNewPacksOverDeadOnesAndCountsBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		allowance := &memoryTally{limit: 10 * page.Size}
		m := newMemoryFile(allowance)
		defer m.close()
		expectHeld := func(bytes int) {
			t.Helper()
			var st unix.Stat_t
			must(t, unix.Fstat(int(m.opened().Fd()), &st))
			if allowance.held != int64(bytes) || 512*st.Blocks != wholePages(int64(bytes)) {
				t.Fatalf("%d bytes are counted and %d taken, for %d", allowance.held, 512*st.Blocks, bytes)
			}
		}
		var first int64
		for i, pack := range [][]byte{packOf("a", 5), packOf("b", 2), packOf("c", 9)} {
			offset, err := m.add(pack)
			must(t, err)
			if i == 0 {
				first = offset
			}
			got := make([]byte, len(pack))
			if !m.readAt(got, offset) || !bytes.Equal(got, pack) || offset != first {
				t.Errorf("pack %d is at %#x and begins %.1q, and the first was at %#x", i, offset, got, first)
			}
			m.free(offset, int64(len(pack)))
			expectHeld(len(pack))
		}
		if _, err := m.add(packOf("d", 10)); err == nil {
			t.Error("a pack has outgrown the allowance")
		}
		expectHeld(0)
		offset, err := m.add(packOf("e", 1))
		must(t, err)
		m.free(offset, int64(len(packOf("e", 1))))
		time.Sleep(20 * time.Second)
		synctest.Wait()
		expectHeld(0)
	})
}

func TestOnlyAPackThatIsMostlyDeadIsSparedTheDisk(t *testing.T) {
	s, pack := NewSpool(filepath.Join(t.TempDir(), "spool")), packOf("x", 10)
	for _, key := range []string{"sparse", "dense", "new"} {
		must(t, s.put(key, pack))
	}
	s.Weigh(map[string]int64{"sparse": 4 * page.Size, "dense": 6 * page.Size})
	if !s.dying("sparse") || s.dying("dense") || s.dying("new") {
		t.Errorf("dying: sparse %t, dense %t, new %t", s.dying("sparse"), s.dying("dense"), s.dying("new"))
	}
}
