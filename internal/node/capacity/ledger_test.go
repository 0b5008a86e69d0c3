package capacity

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/volume"
)

const mib = 1 << 20

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A rig is a disk of 64 MiB, of which a lone volume may have 48. Its floor is 4.
type rig struct {
	*testing.T
	dir string
}

func onSmallDisk(t *testing.T, test func(rig)) {
	dir := t.TempDir()
	must(t, devnum.Guard(func() error { return unix.Mount("small", dir, "tmpfs", 0, "size=64m") }))
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	synctest.Test(t, func(t *testing.T) { test(rig{t, dir}) })
}

// keep writes a copy of so many MiB, which is removed when it is asked to go.
func (r rig) keep(l *Ledger, name string, kind Kind, size int) (c *Claim) {
	time.Sleep(time.Millisecond) // Each is used later than the last.
	dir := filepath.Join(r.dir, name)
	must(r.T, os.Mkdir(dir, 0o700))
	must(r.T, os.WriteFile(dir+"/pack", make([]byte, size*mib), 0o600))
	c = l.Claim(dir, kind, func() {
		if kind != Spool {
			c.Remove()
		}
	})
	return c
}

// expect has the ledgers look, and checks which copies are then left.
func (r rig) expect(want string, ledgers ...*Ledger) {
	r.Helper()
	for _, l := range ledgers {
		l.Look()
		synctest.Wait()
	}
	entries, err := os.ReadDir(r.dir)
	must(r.T, err)
	var left []string
	for _, entry := range entries {
		left = append(left, entry.Name())
	}
	if !slices.Equal(left, slices.Sorted(strings.FieldsSeq(want))) {
		r.Errorf("left: %v, not %s", left, want)
	}
}

// A dirtyVolume has all its files in its actor's cache.
type dirtyVolume struct{ used int64 }

func (v *dirtyVolume) Usage() (volume.Usage, error) {
	return volume.Usage{Used: v.used, Unused: 1<<30 - v.used}, nil
}
func (*dirtyVolume) Fetching() bool             { return false }
func (*dirtyVolume) Withhold(int64) error       { return nil }
func (*dirtyVolume) SetPressure(room.Pressure)  {}
func (*dirtyVolume) Trim(context.Context) error { return nil }

func (r rig) join(l *Ledger) (*dirtyVolume, *Share) {
	v := &dirtyVolume{}
	return v, l.Join(r.Context(), Actor{Volume: v, Memory: 1 << 30, Commands: func() (_, _ int64) { return 0, 0 }, Short: func(string) {}})
}

func left(s *Share) int64 {
	_, left, _ := s.Status()
	return left / mib
}

func TestCopiesTakeNothingFromAVolumesShareAndGoInOrder(t *testing.T) {
	onSmallDisk(t, func(r rig) {
		l := New(r.dir, nil)
		v, share := r.join(l)
		v.used = mib
		r.keep(l, "busy", Busy, 8)
		r.keep(l, "mirror", Mirror, 8)
		r.keep(l, "older", Suspended, 8)
		r.keep(l, "newer", Suspended, 8)
		r.keep(l, "image", UnusedImage, 8)
		if r.expect("busy mirror older newer image", l); left(share) != 47 {
			t.Errorf("beside the copies a volume may grow by %d MiB", left(share))
		}
		if size := l.ForRestores() / mib; size != 60 {
			t.Errorf("a restore may have %d MiB", size)
		}
		v.used = 16 * mib
		r.expect("busy mirror newer", l)
		v.used = 32 * mib
		r.expect("busy", l)
		v.used = 40 * mib
		if r.expect("", l); left(share) != 8 {
			t.Errorf("the volume may grow by %d MiB", left(share))
		}
	})
}

func TestWhatMustStayIsNeitherLentNorGivenUp(t *testing.T) {
	onSmallDisk(t, func(r rig) {
		l := New(r.dir, nil)
		v, share := r.join(l)
		v.used = 30 * mib
		r.keep(l, "image", Needed, 8)
		cut := r.keep(l, "cut", Busy, 16)
		cut.Pin(time.Minute)
		if r.expect("image cut", l); left(share) != 0 {
			t.Errorf("the volume may grow by %d MiB", left(share))
		}
		cut.Pin(0)
		r.expect("image", l)
	})
}

func TestASpoolIsLentOnlyFromHalfOfWhatIsKept(t *testing.T) {
	onSmallDisk(t, func(r rig) {
		l := New(r.dir, nil)
		v, share := r.join(l)
		v.used = mib
		r.keep(l, "spool", Spool, 32)
		if r.expect("spool", l); left(share) != 27 { // Of 32, 8 are kept.
			t.Errorf("the volume may grow by %d MiB", left(share))
		}
	})
}

func TestACopyMayTakeTheRoomOfEarlierKinds(t *testing.T) {
	onSmallDisk(t, func(r rig) {
		l := New(r.dir, nil)
		other, mine := r.keep(l, "other", Idle, 1), r.keep(l, "mine", Idle, 0)
		other.Reserve(Idle, 30*mib)
		l.Look()
		if idle, busy := mine.Room(Idle)/mib, mine.Room(Busy)/mib; idle != 8 || busy != 38 {
			t.Errorf("beside an idle copy there are %d MiB for an idle one, and %d for a busy one", idle, busy)
		}
		other.Reserve(Busy, 30*mib)
		if busy := mine.Room(Busy) / mib; busy != 8 {
			t.Errorf("beside a busy copy there are %d MiB", busy)
		}
		other.Reserve(Suspended, 30*mib)
		if newest := mine.Room(Suspended) / mib; newest != 38 {
			t.Errorf("the newest suspended actor may have %d MiB", newest)
		}
	})
}

func TestACutGoesLastAndIsRefusedOnlyForOtherCuts(t *testing.T) {
	onSmallDisk(t, func(r rig) {
		l := New(r.dir, nil)
		v, _ := r.join(l)
		r.keep(l, "busy", Busy, 16)
		dir := filepath.Join(r.dir, "hot")
		must(t, os.Mkdir(dir, 0o700))
		claim := l.Claim(dir, Busy, func() { _ = os.Remove(dir + "/stored") })
		cuts, other := claim.Cuts(nil, func() { _ = os.RemoveAll(dir) }), claim.Cuts(nil, nil)
		must(t, os.WriteFile(dir+"/stored", make([]byte, 16*mib), 0o600))
		l.Look()
		if !cuts.AddDisk(24*mib) || other.AddDisk(24*mib) || !other.AddDisk(mib) || !other.AddDisk(-mib) {
			t.Fatal("the disk should take one large cut beside the copies, and then only a small one")
		}
		must(t, os.WriteFile(dir+"/cut", make([]byte, 24*mib), 0o600))
		v.used = 12 * mib
		r.expect("hot", l, l)
		if _, err := os.Stat(dir + "/stored"); err == nil || !l.MaySpool(4*mib) {
			t.Errorf("the stored pack gives %v, and a spool may stay: %v", err, l.MaySpool(4*mib))
		}
		v.used = 40 * mib
		r.expect("", l)
	})
}

func TestCutsLieInMemoryWhileTheHostCanSpareIt(t *testing.T) {
	onSmallDisk(t, func(r rig) {
		l, host := New(r.dir, nil), memory{total: 800, available: 700}
		l.memory = func() memory { return host }
		var spilt []string
		cutsOf := func(name string) *Cuts {
			return l.Claim(name, Busy, nil).Cuts(func() { spilt = append(spilt, name) }, nil)
		}
		large, small := cutsOf("large"), cutsOf("small")
		l.Look()
		if !large.AddMemory(70) || small.AddMemory(31) || !small.AddMemory(20) {
			t.Fatal("together they should get an eighth")
		}
		host.available = 150
		if r.expect("", l); small.AddMemory(1) || len(spilt) > 0 {
			t.Errorf("while memory is scarce, one has grown or %q have spilt", spilt)
		}
		host.available = 60
		if r.expect("", l); !slices.Equal(spilt, []string{"large"}) {
			t.Errorf("for a shortage of 40, %q have spilt", spilt)
		}
	})
}

func TestASmallSpoolStaysBesideALargeOne(t *testing.T) {
	onSmallDisk(t, func(r rig) {
		l := New(r.dir, nil)
		v, _ := r.join(l)
		v.used = 32 * mib
		large, small := r.keep(l, "large", Spool, 24), r.keep(l, "small", Spool, 1)
		large.giveUp.do, small.giveUp.do = large.Remove, small.Remove
		r.expect("small", l)
	})
}

func TestTheLargestVolumeLeavesTheReserveOfAStoreOnItsDisk(t *testing.T) {
	accounts := t.TempDir()
	onSmallDisk(t, func(r rig) {
		store, err := room.OpenNeighbours(accounts, "store", r.dir)
		must(r.T, err)
		worker, err := room.OpenNeighbours(accounts, "worker", r.dir)
		must(r.T, err)
		l := New(r.dir, worker)
		v, share := r.join(l)
		v.used = mib
		for _, step := range []struct{ reserve, left int64 }{{0, 47}, {8, 41}, {40, 17}} {
			must(r.T, store.Publish(room.StoreAccount(step.reserve*mib)))
			must(r.T, os.Chtimes(filepath.Join(accounts, "store"), time.Now(), time.Now())) // The test has a clock of its own.
			if l.Look(); left(share) != step.left {
				r.Errorf("beside a reserve of %d MiB a volume may grow by %d, not %d", step.reserve, left(share), step.left)
			}
		}
	})
}
