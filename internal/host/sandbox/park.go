package sandbox

import (
	"cmp"
	"crypto/rand"
	"errors"
	"path"
	"slices"

	"golang.org/x/sys/unix"
)

// park breaks a circle of copies that have taken each other's names. It has r go by another name in place
// of that one, which is the source of a later copy. unpark gives the name back, and is told how the copies went.
func (s *Sandbox) park(r *recopy, name string) (unpark func(outcome error) error, err error) {
	l, err := s.openSlot(name, "")
	if err != nil {
		return nil, errNoRecopy
	}
	dir, spare := int(l.dir.Fd()), ".stet-"+rand.Text()
	if unix.Renameat2(dir, l.name, dir, spare, unix.RENAME_WHITEOUT) != nil {
		return nil, errors.Join(errNoRecopy, l.close())
	}
	for _, names := range [][]string{r.names, r.held} {
		if i := slices.Index(names, name); i >= 0 {
			names[i] = path.Join(path.Dir(name), spare)
		}
	}
	return func(outcome error) error {
		if outcome == nil && s.inDirOf(name, func(dir int, base string) error { return unix.Renameat(dir, spare, dir, base) }) == nil {
			return l.close()
		}
		// This overlay is of no further use, and the next finds the name in the upper layer.
		if err := errors.Join(unix.Renameat(dir, spare, dir, l.name), l.close()); err != nil {
			return err
		}
		return cmp.Or(outcome, errNoRecopy)
	}, nil
}
