package enginetest

import (
	"context"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strconv"

	"github.com/stet-run/stet/internal/base/page"
)

const chunkSize = 1 << 20

// A Store holds the spaces of an actor's last committed cut, each in a sparse file.
type Store struct {
	dir string
	// Spaces is exported so that a store encodes as JSON, for reading in another process.
	Spaces map[string]*space
}

// NewStore returns an empty store that keeps its files in dir.
func NewStore(dir string) *Store { return &Store{dir: dir, Spaces: map[string]*space{}} }

// Commit applies one change for each live space, drops the others, and returns the
// number of bytes that the changes wrote.
func (s *Store) Commit(changes []page.Change) (written uint64, err error) {
	live := map[string]*space{}
	for _, c := range changes {
		next := &space{Path: filepath.Join(s.dir, url.PathEscape(c.Space))}
		if old := s.Spaces[c.Space]; old != nil && !c.Reset {
			next.Pages = old.Pages
		}
		next.Pages = next.Pages.Subtract(c.Discarded).Union(c.Written)
		if err := next.write(c); err != nil {
			return 0, err
		}
		live[c.Space] = next
		written += c.Written.Len()
	}
	for _, c := range changes {
		for _, l := range c.Borrowed {
			from, to := live[l.From], live[c.Space]
			pages := from.Pages.Intersect(l.Pages)
			to.Pages = to.Pages.Union(pages)
			if err := to.write(page.Change{Written: pages, Data: from}); err != nil {
				return 0, err
			}
		}
	}
	for name, old := range s.Spaces {
		if live[name] == nil {
			err = errors.Join(err, os.RemoveAll(old.Path))
		}
	}
	s.Spaces = live
	return written, err
}

// Space implements [page.Source].
func (s *Store) Space(name string) page.Space {
	if sp := s.Spaces[name]; sp != nil {
		return sp
	}
	return &space{}
}

// A space encodes as JSON. An address space is larger than any
// file, so it is a directory with a file for each gigabyte in use.
type space struct {
	Path  string
	Pages page.Ranges
}

// eachChunk calls f for pieces of rs, with the file that holds the piece and its offset there.
func (sp *space) eachChunk(rs page.Ranges, f func(r page.Range, file *os.File, at int64) error) error {
	const fileSize = 1 << 30
	files := map[uint64]*os.File{}
	defer func() {
		for _, file := range files {
			file.Close()
		}
	}()
	for _, r := range rs {
		for start, end := r.Start, uint64(0); start < r.End; start = end {
			end = min(r.End, start/chunkSize*chunkSize+chunkSize)
			index := start / fileSize
			if files[index] == nil {
				file, err := os.OpenFile(filepath.Join(sp.Path, strconv.FormatUint(index, 16)), os.O_RDWR|os.O_CREATE, 0o600)
				if err != nil {
					return err
				}
				files[index] = file
			}
			if err := f(page.Range{Start: start, End: end}, files[index], int64(start%fileSize)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (sp *space) write(c page.Change) error {
	if err := os.MkdirAll(sp.Path, 0o700); err != nil {
		return err
	}
	buf := make([]byte, min(chunkSize, c.Written.Len()))
	return sp.eachChunk(c.Written, func(r page.Range, file *os.File, at int64) error {
		p := buf[:r.End-r.Start]
		if _, err := c.Data.ReadAt(p, int64(r.Start)); err != nil {
			return err
		}
		_, err := file.WriteAt(p, at)
		return err
	})
}

func (sp *space) Present() page.Ranges { return sp.Pages }

func (*space) Together(want page.Ranges) page.Ranges { return want }

func (sp *space) Read(_ context.Context, p []byte, off uint64) error {
	clear(p)
	want := page.Ranges{{Start: off, End: off + uint64(len(p))}}
	return sp.eachChunk(sp.Pages.Intersect(want), func(r page.Range, file *os.File, at int64) error {
		_, err := file.ReadAt(p[r.Start-off:r.End-off], at)
		return err
	})
}

func (sp *space) ReadAt(p []byte, off int64) (int, error) {
	return len(p), sp.Read(context.Background(), p, uint64(off))
}

func (sp *space) Load(_ context.Context, want page.Ranges, put func(p []byte, off uint64) error) error {
	want = sp.Pages.Intersect(want)
	buf := make([]byte, min(chunkSize, want.Len()))
	return sp.eachChunk(want, func(r page.Range, file *os.File, at int64) error {
		p := buf[:r.End-r.Start]
		if _, err := file.ReadAt(p, at); err != nil {
			return err
		}
		return put(p, r.Start)
	})
}
