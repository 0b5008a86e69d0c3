package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// WithShelf returns a repo that looks in the directory of a [Shelf] before it asks the store.
// What it finds there counts only if its checksums hold, so the directory may be
// incomplete, damaged or removed at any time. It leaves there the records that it reads,
// so that another process opens the same generation without the store.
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

func (r *Repo) writeShelf(key string, p []byte, off uint64) error {
	f, err := os.OpenFile(shelfPath(r.shelf, key), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(p, int64(off))
	return errors.Join(err, f.Close())
}

// A Shelf keeps an actor's newest pages in a local directory, as sparse copies of their
// packs, so that a restore here has little left to fetch. One goroutine at a time may use it.
type Shelf struct {
	repo    *Repo
	id      string
	stocked map[Ref]bool
}

// NewShelf returns an empty shelf for an actor, in a directory that exists.
func (r *Repo) NewShelf(id, dir string) *Shelf {
	return &Shelf{repo: r.WithShelf(dir), id: id, stocked: map[Ref]bool{}}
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
	return s.stock(ctx, slices.Collect(maps.Values(g.index))...)
}

// TopUp fetches what the shelf lacks of one space of g. The shelf has moved to the
// directory from which g was opened.
func (s *Shelf) TopUp(ctx context.Context, g *Generation, space string) error {
	s.repo = g.repo
	return s.stock(ctx, g.index[space])
}

func (s *Shelf) stock(ctx context.Context, spaces ...extents) error {
	var lacking extents
	for _, space := range spaces {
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
				return s.repo.writeShelf(batch[0].frame.Key, stored, batch[0].frame.Offset)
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
