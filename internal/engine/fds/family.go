package fds

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/parallel"
)

// A likeness is what all descriptors of one description have in common.
type likeness struct {
	mount, ino uint64
	pos        int64
	flags      int
	eventfd    string // all eventfds share an inode, but each shows an id
}

func likenessOf(info *fdinfo) likeness {
	l := likeness{mount: info.mount, ino: info.ino, pos: info.pos, flags: info.flags &^ unix.O_CLOEXEC}
	if _, id, ok := strings.Cut(info.rest, "eventfd-id:"); ok {
		l.eventfd = id
	}
	return l
}

// A family is the descriptions of one likeness, in kcmp's order.
type family struct {
	members []*description
	waiting []*slot
}

// ranks remembers where each slot of a large family came in the last cut. It is only a hint.
type ranks map[slotID]int

// largeFamily is the size from which sorting a family by plain insertion is too slow.
const largeFamily = 64

// group finds which slots share a description, and numbers the descriptions.
func (c *capture) group(slots []*slot) error {
	c.families = make(map[likeness]*family, len(slots))
	families := make([]*family, 0, len(slots))
	for _, s := range slots {
		f := c.familyOf(s)
		if f.waiting = append(f.waiting, s); len(f.waiting) == 1 {
			families = append(families, f)
		}
	}
	next := ranks{}
	for _, f := range families {
		if len(f.waiting) >= largeFamily {
			if err := f.sortLarge(c.ranks, next); err != nil {
				return err
			}
		}
	}
	c.ranks = next
	if err := parallel.Each(families, 256, (*family).adoptWaiting); err != nil {
		return err
	}
	for _, s := range slots {
		if s.desc.slot == s {
			c.number(s.desc)
		}
	}
	return nil
}

func (c *capture) familyOf(s *slot) *family {
	key := likenessOf(&s.info)
	f := c.families[key]
	if f == nil {
		f = &family{}
		c.families[key] = f
	}
	return f
}

func compareSlots(a, b *slot) (int, error) { return kcmp(a.tid, b.tid, kcmpFile, a.fd, b.fd) }

// search returns where s's description is among the members, or would go.
func (f *family) search(s *slot) (i int, known bool, err error) {
	for end := len(f.members); i < end; {
		middle := (i + end) / 2
		switch order, err := compareSlots(f.members[middle].slot, s); {
		case err != nil || order == 0:
			return middle, true, err
		case order < 0:
			i = middle + 1
		default:
			end = middle
		}
	}
	return i, false, nil
}

// adopt sets s.desc, and reports whether that description is new.
func (f *family) adopt(s *slot) (fresh bool, err error) {
	i, known, err := f.search(s)
	if !known {
		f.members = slices.Insert(f.members, i, &description{slot: s})
	}
	s.desc = f.members[i]
	return !known, err
}

func (f *family) adoptWaiting() error {
	for _, s := range f.waiting {
		if _, err := f.adopt(s); err != nil {
			return err
		}
	}
	f.waiting = nil
	return nil
}

// sortLarge is adoptWaiting in parallel, with one comparison for each slot that is
// where last says. It notes the new ranks in next.
func (f *family) sortLarge(last, next ranks) error {
	all := f.waiting
	rest, err := f.adoptChain(last)
	for ; err == nil && len(rest) > 0 && len(f.members) < largeFamily; rest = rest[1:] {
		_, err = f.adopt(rest[0])
	}
	if err == nil {
		err = f.adoptBetween(rest)
	}
	if err != nil {
		return err
	}
	for i, d := range f.members {
		d.index = i // until it is numbered
	}
	for _, s := range all {
		next[s.id()] = s.desc.index
	}
	f.waiting = nil
	return nil
}

// adoptChain adopts the waiting slots that are still in the order of last, and returns the others.
func (f *family) adoptChain(last ranks) (rest []*slot, err error) {
	type link struct {
		*slot
		rank     int
		previous *slot
		order    int // of previous and slot
		compared bool
	}
	var chain []*link
	for _, s := range f.waiting {
		if rank, ok := last[s.id()]; ok {
			chain = append(chain, &link{slot: s, rank: rank})
		} else {
			rest = append(rest, s)
		}
	}
	slices.SortFunc(chain, func(a, b *link) int { return cmp.Compare(a.rank, b.rank) })
	for settled := false; !settled && len(chain) > 0; {
		chain[0].order = -1
		for i, l := range chain[1:] {
			l.compared, l.previous = l.previous == chain[i].slot, chain[i].slot
		}
		err := parallel.Each(chain[1:], 256, func(l *link) (err error) {
			if !l.compared {
				l.order, err = compareSlots(l.previous, l.slot)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		// Of two that are the wrong way round, either may be the one that changed.
		var kept []*link
		for i, l := range chain {
			if l.order > 0 || i+1 < len(chain) && chain[i+1].order > 0 {
				rest = append(rest, l.slot)
			} else {
				kept = append(kept, l)
			}
		}
		settled, chain = len(kept) == len(chain), kept
	}
	for _, l := range chain {
		if l.order != 0 {
			f.members = append(f.members, &description{slot: l.slot})
		}
		l.desc = f.members[len(f.members)-1]
	}
	return rest, nil
}

// adoptBetween sorts slots into the gaps between the members, and then each gap by itself.
func (f *family) adoptBetween(slots []*slot) error {
	gaps := make([]*family, len(f.members)+1)
	for i := range gaps {
		gaps[i] = &family{}
	}
	var mu sync.Mutex
	err := parallel.Each(slots, 16, func(s *slot) error {
		i, known, err := f.search(s)
		if known {
			s.desc = f.members[i]
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		gaps[i].waiting = append(gaps[i].waiting, s)
		return nil
	})
	if err == nil {
		err = parallel.Each(gaps, 4, (*family).adoptWaiting)
	}
	var members []*description
	for i, d := range f.members {
		members = append(append(members, gaps[i].members...), d)
	}
	f.members = append(members, gaps[len(f.members)].members...)
	return err
}
