package fileref

import "sync"

// A Place is the kernel's addresses of a mount and a directory entry, or zero if they are not known.
type Place [2]uint64

// AddAt is like Add for the link to an executable or a directory that path returns, which leads to that place.
// It follows only one link to each.
func (t *Table) AddAt(place Place, path func() string) (ID, error) {
	follow := func() (ID, error) {
		id, err := t.Add(path())
		if err == nil {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.entries[id-1].program = true
		}
		return id, err
	}
	if place == (Place{}) {
		return follow()
	}
	add, ok := t.places.Load(place)
	if !ok {
		add, _ = t.places.LoadOrStore(place, sync.OnceValues(follow))
	}
	return add.(func() (ID, error))()
}
