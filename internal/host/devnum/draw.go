package devnum

import (
	"math/rand/v2"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Drawn reports whether dev is one that [Draw] gives.
func Drawn(dev uint64) bool {
	return unix.Major(dev) == 0 && unix.Minor(dev) >= drawn && unix.Minor(dev) < end
}

// Draw is like [Guard] for one file system, and gives it a random number, which another machine is likely to have free.
// Mount returns the number that it got. Others may mount meanwhile, so after a few tries any number will do.
func Draw(mount func() (uint64, error), unmount func() error) error {
	const tries = 4
	for try := 1; ; try++ {
		var plug *os.File
		_ = withPool(func(p *pool) error { // Without a plug, the mount gets an ordinary number.
			return p.inside(func() error { plug = drawPlug(); return nil })
		})
		var got uint64
		err := Guard(func() (err error) { plug.Close(); got, err = mount(); return err })
		if plug.Close(); err != nil || Drawn(got) || plug == nil || try == tries || unmount() != nil {
			return err
		}
	}
}

// drawPlug returns nil if nearly all numbers are in use. The caller must be inside the pool.
func drawPlug() *os.File {
	for range 64 {
		if plug, err := detach(unix.Mkdev(0, drawn+rand.Uint32N(end-drawn))); err == nil {
			return plug
		}
	}
	return nil
}

// Free reports whether the pool has all of devs now.
func Free(devs []uint64) bool {
	return len(devs) == 0 || withPool(func(p *pool) error {
		return p.inside(func() error {
			if slices.ContainsFunc(devs, func(dev uint64) bool { return !plugged(dev) }) {
				return errMissing
			}
			return nil
		})
	}) == nil
}
