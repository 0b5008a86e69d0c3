package snapshot

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// WithShelf returns a repo that looks in the directory of a [Shelf] before it asks the store.
// What it finds there counts only if its checksums hold, so the directory may be
// incomplete, damaged or removed at any time.
func (r *Repo) WithShelf(dir string) *Repo {
	shelved := *r
	shelved.shelf = dir
	return &shelved
}

func shelfPath(dir, key string) string {
	return filepath.Join(dir, fmt.Sprintf("%x", xxh3.HashString128(key).Bytes()))
}

func (r *Repo) readShelf(key string, p []byte, off uint64) bool {
	if r.shelf == "" {
		return false
	}
	f, err := os.Open(shelfPath(r.shelf, key))
	if err != nil {
		return false
	}
	defer f.Close()
	_, err = f.ReadAt(p, int64(off))
	return err == nil
}

// A Shelf keeps an actor's newest pages in a local directory, as sparse copies of their
// packs, so that a restore here has little left to fetch. One goroutine at a time may use it.
type Shelf struct {
	repo    *Repo
	id, dir string
	stocked map[Ref]bool
}

// NewShelf returns an empty shelf for an actor, in a directory that exists.
func (r *Repo) NewShelf(id, dir string) *Shelf {
	return &Shelf{repo: r, id: id, dir: dir, stocked: map[Ref]bool{}}
}

// Stock fetches what the shelf lacks of the actor's newest generation.
func (s *Shelf) Stock(ctx context.Context) error {
	h, err := s.repo.Head(ctx, s.id)
	if err != nil {
		return err
	}
	g, err := s.repo.Open(ctx, h.Latest().Manifest)
	if err != nil {
		return err
	}
	var lacking extents
	for _, space := range g.index {
		for _, e := range space {
			if e.frame.stored() && !s.stocked[e.frame.Ref] {
				lacking = append(lacking, e)
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for batch := range spans(lacking) {
		group.Go(func() error {
			return s.repo.fetchSpan(ctx, batch, func(stored []byte) error {
				f, err := os.OpenFile(shelfPath(s.dir, batch[0].frame.Key), os.O_WRONLY|os.O_CREATE, 0o600)
				if err != nil {
					return err
				}
				_, err = f.WriteAt(stored, int64(batch[0].frame.Offset))
				return errors.Join(err, f.Close())
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, e := range lacking {
		s.stocked[e.frame.Ref] = true
	}
	return nil
}
