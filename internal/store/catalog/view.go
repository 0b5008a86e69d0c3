package catalog

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/store/record"
)

// A View reads a group's state as of one instant.
type View struct {
	Reader pebble.Reader
	Space  Space
}

// Get returns the object at key, or [ErrNotFound], or [ErrMoved].
func (v View) Get(key string) (o Object, err error) {
	found, err := record.Load(v.Reader, v.Space.object(key), &o)
	if found || err != nil {
		return o, err
	}
	span, err := v.Span()
	if span.lacks(key) {
		return o, ErrMoved
	}
	return o, cmp.Or(err, error(ErrNotFound))
}

// A Query asks for the first Limit entries that start with Prefix and sort after After.
// Keys that hold Delimiter after the prefix are rolled up into one entry that ends with it.
type Query struct {
	Prefix, After, Delimiter string
	Limit                    int
}

// An Entry is an object, or if Common is set, what the keys of several start with.
type Entry struct {
	_        struct{} `cbor:",toarray"`
	Key      string
	Common   bool
	Size     int64
	ETag     string
	Modified int64
}

// A Page is the start of a listing, in key order. More says whether entries follow.
type Page struct {
	Entries []Entry
	More    bool
}

// List answers a query from this group's keys.
func (v View) List(q Query) (page Page, err error) {
	low := v.Space.object(q.Prefix)
	it, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: low, UpperBound: record.After(low)})
	if err != nil {
		return page, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for ok := it.SeekGE(v.Space.object(q.After + "\x00")); ok; {
		rest := string(it.Key()[len(low):])
		e := Entry{Key: q.Prefix + rest}
		if dir, _, found := strings.Cut(rest, q.Delimiter); found && q.Delimiter != "" {
			e = Entry{Key: q.Prefix + dir + q.Delimiter, Common: true}
			ok = it.SeekGE(record.After(v.Space.object(e.Key)))
		} else {
			var o Object
			if err := record.Decode(it.Value(), &o); err != nil {
				return page, err
			}
			e.Size, e.ETag, e.Modified = o.Size, o.ETag, o.Modified
			ok = it.Next()
		}
		if e.Key <= q.After {
			continue
		}
		if len(page.Entries) == q.Limit {
			page.More = true
			break
		}
		page.Entries = append(page.Entries, e)
	}
	return page, nil
}

// Merge joins the pages that all groups gave for one query, up to the first place where one
// of them may have left something out. The query's limit must be positive.
func Merge(pages []Page, limit int) Page {
	var all Page
	var end string
	for _, p := range pages {
		all.Entries = append(all.Entries, p.Entries...)
		if p.More {
			if last := p.Entries[len(p.Entries)-1].Key; !all.More || last < end {
				all.More, end = true, last
			}
		}
	}
	all.Entries = slices.DeleteFunc(all.Entries, func(e Entry) bool { return all.More && e.Key > end })
	slices.SortFunc(all.Entries, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	all.Entries = slices.CompactFunc(all.Entries, func(a, b Entry) bool { return a.Key == b.Key })
	if len(all.Entries) > limit {
		return Page{Entries: all.Entries[:limit], More: true}
	}
	return all
}

// Extents returns every blob that the group needs.
func (v View) Extents() ([]Extent, error) {
	var all []Extent
	err := record.Scan(v.Reader, []byte(v.Space+"b"), func(_, value []byte) error {
		all = append(all, Extent{})
		return record.Decode(value, &all[len(all)-1])
	})
	return all, err
}

// Objects calls visit for every key of the group.
func (v View) Objects(visit func(key string, o Object)) error {
	return record.Scan(v.Reader, v.Space.object(""), func(key, value []byte) error {
		var o Object
		err := record.Decode(value, &o)
		visit(string(key), o)
		return err
	})
}

// Needs reports whether an object holds the blob.
func (v View) Needs(blob Ticket) (bool, error) {
	return record.Load(v.Reader, v.Space.blob(blob), &Extent{})
}

// Void reports whether the blob, unless an object holds it now, can never be committed.
func (v View) Void(blob Ticket) (bool, error) {
	var s session
	_, err := record.Load(v.Reader, v.Space.session(blob.Node), &s)
	return s.void(blob), err
}
