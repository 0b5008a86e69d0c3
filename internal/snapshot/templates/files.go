package templates

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// A File has streams by name, each written once. It is collected unless a record names it within [orphanAge].
type File struct {
	Prefix string          `json:"prefix"`
	Keys   keyring.Wrapped `json:"keys,omitzero"`
}

// orphanAge is longer than any build, which may read a file after its record has been replaced.
const orphanAge = 12 * time.Hour

func filesPrefix(tenant string) string { return format.BuildFilesPrefix + "@" + tenant + "/" }

// NewFile returns an empty one.
func (s *Store) NewFile(tenant string) File {
	prefix := fmt.Sprint(filesPrefix(tenant), time.Now().Unix(), "-", format.NewID(), "/")
	return File{prefix, s.keys.Issue(prefix)}
}

// Write stores one of a file's streams.
func (s *Store) Write(ctx context.Context, f File, stream string, content io.Reader) error {
	ring, err := s.ring(f.Prefix, f.Keys)
	if err != nil {
		return err
	}
	return s.packs.WithRing(ring).PutFile(ctx, f.Prefix+stream+"-", content)
}

// Read writes one to w.
func (s *Store) Read(ctx context.Context, f File, stream string, w io.Writer) error {
	ring, err := s.ring(f.Prefix, f.Keys)
	if err != nil {
		return err
	}
	return s.packs.WithRing(ring).GetFile(ctx, f.Prefix+stream+"-", w)
}

// Discard deletes a file that no record names.
func (s *Store) Discard(ctx context.Context, f File) error {
	_, err := s.deleteFiles(ctx, f.Prefix, func(string) bool { return true })
	return err
}

// Stored returns the bytes of a tenant's files and records, but for its secrets.
func (s *Store) Stored(ctx context.Context, tenant string) (int64, error) {
	prefixes := []string{filesPrefix(tenant)}
	for _, kind := range []Kind{Tags, Builds, Inputs, Steps} {
		prefixes = append(prefixes, kind.prefix()+tenant+"/")
	}
	var total atomic.Int64
	err := each(len(prefixes), func(i int) error {
		for o, err := range s.packs.Bucket().List(ctx, prefixes[i]) {
			if err != nil {
				return err
			}
			total.Add(o.Size)
		}
		return nil
	})
	return total.Load(), err
}

func (s *Store) deleteFiles(ctx context.Context, under string, doomed func(prefix string) bool) (freed int64, _ error) {
	var keys []string
	for o, err := range s.packs.Bucket().List(ctx, under) {
		if err != nil {
			return 0, err
		} else if doomed(path.Dir(o.Key) + "/") {
			keys, freed = append(keys, o.Key), freed+o.Size
		}
	}
	return freed, each(len(keys), func(i int) error { return s.delete(ctx, keys[i]) })
}

// Prune deletes all of a tenant's inputs and steps. The caller must know that none of its builds is under way.
func (s *Store) Prune(ctx context.Context, tenant string) (freed int64, _ error) {
	for _, kind := range []Kind{Inputs, Steps} {
		keys, err := s.packs.KeysUnder(ctx, kind.prefix()+tenant+"/")
		if err = errors.Join(err, each(len(keys), func(i int) error { return s.delete(ctx, keys[i]) })); err != nil {
			return 0, err
		}
	}
	return s.deleteFiles(ctx, filesPrefix(tenant), func(string) bool { return true })
}

// Collect deletes the records that have been unused for too long at now, and the files that none names.
// It goes by the wall clock, as all that it deletes can be made again.
func (s *Store) Collect(ctx context.Context, now time.Time) error {
	named := map[string]bool{}
	for kind, limit := range keep {
		err := s.EachOfAll(ctx, kind, func(r Record) error {
			if now.Sub(r.used) >= limit {
				return s.Delete(ctx, r)
			}
			named[r.File.Prefix] = true
			return nil
		})
		if err != nil {
			return err
		}
	}
	_, err := s.deleteFiles(ctx, format.BuildFilesPrefix, func(prefix string) bool {
		seconds, _, _ := strings.Cut(path.Base(prefix), "-")
		made, _ := strconv.ParseInt(seconds, 10, 64) // Anything else is as old as can be.
		return !named[prefix] && now.Sub(time.Unix(made, 0)) > orphanAge
	})
	return err
}
