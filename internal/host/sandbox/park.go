package sandbox

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// park has r go by a name at the top of its system directory, in place of one that is in the way of a
// source. unpark gives the name back, and is told how the copies went.
func (s *Sandbox) park(r *recopy, name string) (unpark func(outcome error) error, err error) {
	l, err := s.openSlot(name, "")
	if err != nil {
		return nil, errNoRecopy
	}
	parked := l.top + "/.stet-" + rand.Text()
	spare, err := s.openSlot(parked, "")
	if err != nil {
		return nil, errors.Join(errNoRecopy, l.close())
	}
	from, to := int(l.dir.Fd()), int(spare.dir.Fd())
	if unix.Renameat2(from, l.name, to, spare.name, unix.RENAME_WHITEOUT) != nil {
		return nil, errors.Join(errNoRecopy, l.close(), spare.close())
	}
	for _, names := range [][]string{r.names, r.held} {
		if i := slices.Index(names, name); i >= 0 {
			names[i] = parked
		}
	}
	return func(outcome error) error {
		if outcome == nil && s.rename(parked, name) == nil {
			return errors.Join(l.close(), spare.close())
		}
		// This overlay is of no further use, and the next finds the name in the upper layer.
		if err := errors.Join(unix.Renameat(to, spare.name, from, l.name), l.close(), spare.close()); err != nil {
			return err
		}
		return cmp.Or(outcome, errNoRecopy)
	}, nil
}
