// Package devnum gives a file system that has no block device the device number of one's choice.
//
// The kernel hands such a file system the lowest number that is free. So a pool holds every free
// number up to the end of a range, each with an empty tmpfs, its plug. To mount under a number is
// to drop its plug and be the next to ask. The pool is a mount namespace that the processes of a
// machine share, and that ends with the last of them.
//
// Whatever else Stet mounts could take the number in between, and so does it under [Guard].
// Other software can, and a caller must look at what it got.
package devnum

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/spec"
)

// The numbers that [Choose] picks from are the minors from first up to drawn: a run for each slot, and
// then spare ones. Those below are often the host's own, and those from there up to end are for [Draw].
const (
	run   = 4
	first = 1024
	spare = first + run*spec.Slots
	drawn = spare + run*512
	end   = drawn + 4096
)

// InPool reports whether dev is one that [Choose] may pick.
func InPool(dev uint64) bool {
	return unix.Major(dev) == 0 && unix.Minor(dev) >= first && unix.Minor(dev) < drawn
}

// SpareSlot returns a slot for [Choose] that is no actor's.
func SpareSlot() int { return spec.Slots + rand.N((drawn-spare)/run) }

// Nobody is the user for [Choose] who will not come back for its numbers, so they are not kept.
const Nobody = "nobody's"

// A Set is numbers that the caller has taken from the pool and not used yet.
type Set struct {
	pool  *pool
	plugs map[uint64]*os.File
	user  string
}

// Choose takes a device for each of wanted: that one if it is free, and otherwise, or for zero, one of
// the slot's, or else a spare one. It returns them in order, with zero where it found none. Some process must have
// called [Hold]. The caller closes the set.
//
// User names whoever keeps its own actors' slots apart. A number that another has just given up is taken only if it is wanted.
func Choose(wanted []uint64, slot int, user string) (*Set, []uint64, error) {
	return choose(wanted, user, func(s *Set, got []uint64) { s.takeOthers(got, slot) })
}

// Take is like [Choose], but takes no others.
func Take(wanted []uint64) (*Set, []uint64, error) {
	return choose(wanted, "", func(*Set, []uint64) {})
}

func choose(wanted []uint64, user string, fill func(s *Set, got []uint64)) (*Set, []uint64, error) {
	p, err := findPool(dir)
	if err != nil {
		return nil, nil, err
	}
	s, got := &Set{p, map[uint64]*os.File{}, user}, make([]uint64, len(wanted))
	err = p.inside(func() error {
		if s.take(wanted, got) {
			return nil
		}
		return errMissing
	})
	if errors.Is(err, errMissing) {
		// It may have come free just now. The lock waits for whoever is plugging it.
		err = locked(unix.LOCK_EX, p.refill)
	}
	if err == nil && slices.Contains(got, 0) {
		err = p.inside(func() error { s.take(wanted, got); fill(s, got); return nil })
	}
	if err != nil {
		s.Close()
		return nil, nil, err
	}
	return s, got, nil
}

var errMissing = errors.New("a number is not in the pool")

// take fills the gaps in got from wanted, and reports whether it found all that it looked for.
func (s *Set) take(wanted, got []uint64) (all bool) {
	all = true
	for i, dev := range wanted {
		if got[i] != 0 || dev == 0 {
			continue
		}
		if plug, err := detach(dev); err == nil {
			got[i], s.plugs[dev] = dev, plug
			_ = os.WriteFile(userPath(dev), []byte(s.user), 0o600) // Without it, the number is only not kept.
		} else {
			all = false
		}
	}
	return all
}

// takeOthers fills the gaps in got, and leaves other slots alone. It keeps spare numbers side by side, so that two actors rarely have any in common.
func (s *Set) takeOthers(got []uint64, slot int) {
	const tries = 64
	wanted := make([]uint64, len(got))
	start, count := first+run*slot, min(run, len(got))
	for try := range tries {
		for i := range count {
			wanted[i] = unix.Mkdev(0, uint32(start+i))
		}
		if try >= tries/2 || !slices.ContainsFunc(wanted[:count], s.keptForAnother) {
			s.take(wanted, got)
		}
		if !slices.Contains(got, 0) {
			return
		}
		start, count = spare+run*rand.N((drawn-spare)/run), len(got)
	}
}

// userPath is the file in the pool that names who last took dev.
func userPath(dev uint64) string { return plugPath(dev) + ".user" }

// keptForAnother reports whether dev came free so lately that another user's actor may be on its way back to it.
// The clusters on a machine know nothing of each other's slots. The caller must be inside the pool.
func (s *Set) keptForAnother(dev uint64) bool {
	const kept = time.Minute
	user, err := os.ReadFile(userPath(dev))
	if err != nil || string(user) == s.user || string(user) == Nobody {
		return false
	}
	plug, err := os.Stat(plugPath(dev)) // It is as old as the number is free.
	return err != nil || time.Since(plug.ModTime()) < kept
}

// Use runs mounts while nothing else of Stet's mounts. It makes each file system through [Set.Mount],
// and must not wait for long.
func (s *Set) Use(mounts func() error) error { return locked(unix.LOCK_EX, mounts) }

// Mount runs mount, which puts a new file system on path and calls release right before, so that it gets dev.
// A file system ends whenever its last user does, under no lock, and the number that it frees may be
// lower than dev. So a mount that got another number is undone, for as long as dev can still be had.
func (s *Set) Mount(dev uint64, path string, mount func(release func()) error) error {
	return s.Make(dev, func(release func()) (uint64, error) {
		if err := mount(release); err != nil {
			return 0, err
		}
		var st unix.Stat_t
		err := unix.Stat(path, &st)
		return st.Dev, err
	}, func() error { return unix.Unmount(path, 0) })
}

// Make is like [Set.Mount] for a file system that no path of the caller's leads to. Mount returns the number that it got.
func (s *Set) Make(dev uint64, mount func(release func()) (uint64, error), unmount func() error) error {
	have := dev != 0
	for {
		if err := s.pool.refill(); err != nil {
			return err
		}
		if got, err := mount(func() { s.plugs[dev].Close(); delete(s.plugs, dev) }); err != nil || !have || got == dev {
			return err
		}
		// An overlay takes more numbers for its layers, and so may hold dev itself. A stranger may soon give it up.
		if err := errors.Join(unmount(), reclaim([]uint64{dev}, s.pool.plug)); err != nil {
			return err
		}
		if err := s.pool.inside(func() error { have = s.take([]uint64{dev}, []uint64{0}); return nil }); err != nil {
			return err
		}
	}
}

// Close gives back the numbers that were not used.
func (s *Set) Close() {
	if len(s.plugs) > 0 {
		_ = returnFiles(slices.Collect(maps.Values(s.plugs))) // The next start reports a lasting failure.
	}
	s.pool.close()
}

// Guard runs mount, which may make file systems, so that they get no number of the pool's.
// It must not wait for long.
func Guard(mount func() error) error {
	return locked(unix.LOCK_SH, func() error {
		if err := refill(); err != nil {
			return err
		}
		return mount()
	})
}

// refill plugs the numbers that have come free, if there is a pool.
func refill() error { return withPool((*pool).refill) }

// withPool runs f if there is a pool.
func withPool(f func(*pool) error) error {
	p, err := findPool(dir)
	if errors.Is(err, errNoPool) {
		return nil
	} else if err != nil {
		return err
	}
	defer p.close()
	if err := f(p); err != nil {
		return fmt.Errorf("reserve device numbers: %w", err)
	}
	return nil
}
