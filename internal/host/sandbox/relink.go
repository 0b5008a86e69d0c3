package sandbox

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/volume"
)

// copyUpInPlace is [Sandbox.copyUp] for a copy with further names, under which most kernels show its number in the
// volume. So the new copy gets the old one's inode. The old one's names wait aside in links, and a double takes them over.
// It returns no file and no error if the overlay makes no copy.
func (s *Sandbox) copyUpInPlace(r *recopy, links []*slot) (file *os.File, err error) {
	emptied := s.Root() + aside + "-emptied"
	if err := os.Rename(links[0].aside, emptied); err != nil {
		return nil, err
	}
	for _, l := range links[1:] { // Only files with one name can swap their content.
		if err := os.Remove(l.aside); err != nil {
			return nil, err
		}
	}
	if s.successors[r.own.Ino], err = double(emptied, links[0].aside, &r.own); err != nil {
		return nil, err
	}
	for _, l := range links[1:] {
		if err := os.Link(links[0].aside, l.aside); err != nil {
			return nil, err
		}
	}
	if source, err := s.Open(r.source, unix.O_PATH|unix.O_NOFOLLOW); err == nil {
		defer source.Close()
		// A miss costs only that number. To start again could go on for ever where there are thousands.
		_ = volume.KeepNumber(&r.own, func() (unix.Stat_t, error) { return r.own, errors.Join(os.Remove(emptied), r.empty(source)) })
	}
	file, _ = s.copyUp(r)
	return file, os.RemoveAll(emptied)
}

// double makes a file at path that takes over from the one at old, whose status is st. It returns the new one's number.
func double(old, path string, st *unix.Stat_t) (uint64, error) {
	from, err := os.OpenFile(old, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer from.Close()
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	defer to.Close()
	var made unix.Stat_t
	err = errors.Join(takeOver(to, from, st), setTimes(to, st), unix.Fstat(int(to.Fd()), &made))
	return made.Ino, err
}
