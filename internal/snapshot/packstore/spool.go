package packstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/zeebo/xxh3"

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
	// packs has a ref to the whole of each that this process has written.
	packs map[string]format.Ref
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

// Note tells the next worker of the newest cut.
func (s *Spool) Note(manifest format.Ref) error {
	path := s.notePath()
	data, err := json.Marshal(manifest)
	if err == nil {
		err = os.WriteFile(path+".new", data, 0o600)
	}
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	return nil
}

// Noted returns what Note was last given since Clear, or the zero Ref.
func (s *Spool) Noted() (manifest format.Ref, _ error) {
	data, err := os.ReadFile(s.notePath())
	if errors.Is(err, fs.ErrNotExist) {
		return manifest, nil
	} else if err != nil {
		return manifest, err
	}
	err = json.Unmarshal(data, &manifest)
	return manifest, err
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
