package packstore

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// ErrSpool comes with any failure to write to a [Spool].
var ErrSpool = errors.New("the spool does not take it")

// A Spool is a directory with the packs of an instance's provisional cuts. It outlives the worker, as the instance does.
// Nothing is synced, so a pack that dies young need never reach the disk. Goroutines may share it.
type Spool struct {
	dir string

	mu sync.Mutex
	// packs has a ref to the whole of each that this process has written or reopened.
	packs map[string]format.Ref
	// base has the checksum of what KeepBase has written, or is zero.
	base format.Ref
}

// NewSpool returns the spool in dir, which is made when it is first written to. Its parent must exist, and hold no other.
func NewSpool(dir string) *Spool { return &Spool{dir: dir, packs: map[string]format.Ref{}} }

// WithSpool returns a store that also reads the packs in s.
func (ps *Store) WithSpool(s *Spool) *Store {
	with := *ps
	with.spool = s
	return &with
}

// Spooling returns a store whose PutPack writes to the spool in place of the bucket, and then calls written.
func (ps *Store) Spooling(written func(key string)) *Store {
	with := *ps
	with.spooled, with.uploads = written, blob.Direct
	return &with
}

func (s *Spool) put(key string, pack []byte) error {
	_ = os.Mkdir(s.dir, 0o700) // The write reports what is wrong.
	s.mu.Lock()
	s.packs[key] = format.Ref{} // So that the remains of a failure are removed.
	s.mu.Unlock()
	if err := writePack(s.dir, key, pack, 0); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	writeBackLater(cachePath(s.dir, key))
	whole := format.Ref{Key: key, Length: uint64(len(pack)), Sum: xxh3.Hash(pack)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs[key] = whole
	return nil
}

// Open opens a pack for reading, and returns its size.
func (s *Spool) Open(key string) (*os.File, int64, error) {
	s.mu.Lock()
	size := s.packs[key].Length
	s.mu.Unlock()
	f, err := os.Open(cachePath(s.dir, key))
	return f, int64(size), err
}

// Among returns a ref to the whole of each of those packs that is in the spool.
func (s *Spool) Among(keys []string) (packs []format.Ref) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if whole, ok := s.packs[key]; ok {
			packs = append(packs, whole)
		}
	}
	return packs
}

// Retain removes the packs that are not wanted.
func (s *Spool) Retain(wanted func(key string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range s.packs {
		if !wanted(key) {
			delete(s.packs, key)
			_ = os.Remove(cachePath(s.dir, key)) // Otherwise it goes with the directory.
		}
	}
}

// notePath lies beside the directory, so that a spool which has been removed is not taken for one that held nothing.
func (s *Spool) notePath() string { return filepath.Join(filepath.Dir(s.dir), "newest-cut") }

// A Note tells the next worker of the newest cut. Version 5 writes and reads only the Ref.
type Note struct {
	// Ref is the cut's manifest.
	format.Ref
	// Packs, Ran and Changed are those of its offer.
	Packs   []format.Ref  `json:"packs"`
	Ran     time.Duration `json:"ran"`
	Changed uint64        `json:"changed"`
	// Base has the checksum of what [Spool.KeepBase] had written by then.
	Base format.Ref `json:"base"`
}

// Note replaces the spool's note with n, whose Base it fills in.
func (s *Spool) Note(n Note) error {
	s.mu.Lock()
	n.Base = s.base
	s.mu.Unlock()
	if err := statefile.Save(s.notePath(), n); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	return nil
}

// Noted returns what Note was last given since Clear, or the zero value.
func (s *Spool) Noted() (n Note, _ error) {
	data, err := os.ReadFile(s.notePath())
	if errors.Is(err, fs.ErrNotExist) {
		return n, nil
	} else if err != nil {
		return n, err
	}
	err = json.Unmarshal(data, &n)
	return n, err
}

func (s *Spool) basePath() string { return filepath.Join(filepath.Dir(s.dir), "spool-base") }

// KeepBase keeps a record of the generation that the spool's cuts build on, until DropBase.
func (s *Spool) KeepBase(record any) error {
	data, err := format.EncodeRecord(record)
	if err == nil {
		err = os.WriteFile(s.basePath(), data, 0o600)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.base = format.Ref{Length: uint64(len(data)), Sum: xxh3.Hash(data)}
	return nil
}

// HasBase reports whether the spool has such a record.
func (s *Spool) HasBase() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.base != format.Ref{}
}

// DropBase removes that record, also if it is an earlier worker's.
func (s *Spool) DropBase() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.base = format.Ref{}
	_ = os.Remove(s.basePath()) // A writer that resumes from an outdated one is fenced by its first swap.
}

// Reopen takes over the packs of the noted cut, and decodes what KeepBase was given for it into base.
// It returns an [fs.ErrNotExist] if that has been dropped.
func (s *Spool) Reopen(base any) (Note, error) {
	n, noteErr := s.Noted()
	data, err := os.ReadFile(s.basePath())
	if err := cmp.Or(err, noteErr, n.Base.Verify(data)); err != nil {
		return n, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, whole := range n.Packs {
		if info, err := os.Stat(cachePath(s.dir, whole.Key)); err != nil || uint64(info.Size()) != whole.Length {
			return n, fmt.Errorf("%w: the spool lacks %s", format.ErrCorrupt, whole.Key)
		}
		s.packs[whole.Key] = whole
	}
	s.base = n.Base
	return n, errors.Join(format.DecodeRecord(data, base), s.removeOthers(n.Packs))
}

// removeOthers removes the packs of a cut or a promotion that an earlier worker has not finished.
func (s *Spool) removeOthers(packs []format.Ref) error {
	wanted := map[string]bool{}
	for _, whole := range packs {
		wanted[cachePath(s.dir, whole.Key)] = true
	}
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		if path := filepath.Join(s.dir, entry.Name()); !wanted[path] {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

// Clear empties the spool. The room comes back in the background, as gigabytes take long to free.
func (s *Spool) Clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.packs)
	_ = os.Remove(s.notePath()) // One that stays names a cut that cannot be used, and is known by that.
	if gone := s.dir + "." + format.NewID(); os.Rename(s.dir, gone) == nil {
		go func() { _ = os.RemoveAll(gone) }() // Otherwise it goes with the instance.
	} else {
		_ = os.RemoveAll(s.dir) // Likewise.
	}
}
