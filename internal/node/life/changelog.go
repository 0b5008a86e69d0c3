package life

import "slices"

// A Changelog remembers in which version of a node's report each running instance has last changed, so
// that the leader can be sent only what it lacks. T is all that is said of one. The zero value is ready.
type Changelog[T comparable] struct {
	// It knows all changes from the version oldest to newest.
	oldest, newest uint64
	entries        map[string]*logEntry[T]
	notes          uint64
}

type logEntry[T comparable] struct {
	value T
	gone  bool
	// changed is a version, and seen a count of notes.
	changed, seen uint64
}

// Note takes the instances of a report that is about to be sent, and returns its version. That is higher than the given one if an earlier report differs and had it too.
func (c *Changelog[T]) Note(version uint64, running []Epoch, describe func(Epoch) T) uint64 {
	if c.entries == nil {
		c.entries, c.oldest = map[string]*logEntry[T]{}, version
	}
	next := max(version, c.newest+1)
	c.notes++
	for _, in := range running {
		if e, value := c.entries[in.ID], describe(in); e == nil || e.gone || e.value != value {
			c.entries[in.ID], version = &logEntry[T]{value: value, changed: next, seen: c.notes}, next
		} else {
			e.seen = c.notes
		}
	}
	for _, e := range c.entries {
		if e.seen != c.notes && !e.gone {
			e.gone, e.changed, version = true, next, next
		}
	}
	c.newest = version
	return version
}

// Since returns those of the instances last noted that have changed after a version which the leader has, and the IDs of those that
// have gone. It is false if it cannot tell. It forgets what went before.
func (c *Changelog[T]) Since(known uint64, running []Epoch) (changed []Epoch, gone []string, ok bool) {
	if known < c.oldest || known > c.newest {
		return nil, nil, false
	}
	for _, in := range running {
		if c.entries[in.ID].changed > known {
			changed = append(changed, in)
		}
	}
	for id, e := range c.entries {
		if e.gone && e.changed > known {
			gone = append(gone, id)
		} else if e.gone {
			c.oldest = max(c.oldest, e.changed)
			delete(c.entries, id)
		}
	}
	slices.Sort(gone)
	return changed, gone, true
}
