package fileref

import "sync"

// A Place is the kernel's addresses of a mount and a directory entry, or zero if they are not known.
type Place [2]uint64

// AddAt is like Add for the link that path returns, which leads to that place. It follows only one link to each.
func (t *Table) AddAt(place Place, path func() string) (ID, error) {
	if place == (Place{}) {
		return t.Add(path())
	}
	add, ok := t.places.Load(place)
	if !ok {
		add, _ = t.places.LoadOrStore(place, sync.OnceValues(func() (ID, error) { return t.Add(path()) }))
	}
	return add.(func() (ID, error))()
}
