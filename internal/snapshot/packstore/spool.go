package packstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// ErrSpool comes with any failure to write to a [Spool].
var ErrSpool = errors.New("the spool does not take it")

// A Spool is a directory with the packs of an instance's provisional cuts. It outlives the worker, as the instance does.
// Nothing is synced, so a pack that dies young need never reach the disk. Goroutines may share it.
type Spool struct {
	dir    string
	spares pool.Pool[spareFile]

	mu sync.Mutex
	// packs has a ref to the whole of each that this process has written or reopened.
	packs map[string]format.Ref
	// live is as last given to [Spool.Weigh].
	live map[string]int64
	// noted says that the note may exist, and copies has the files of [Spool.KeepCopy] that are known to.
	noted  bool
	copies map[string]bool
}

// NewSpool returns the spool in dir, which is made when it is first written to. Its parent must exist, and hold no other.
func NewSpool(dir string) *Spool {
	return &Spool{dir: dir, spares: pool.Pool[spareFile]{Drop: (*spareFile).remove}, packs: map[string]format.Ref{}, noted: true, copies: map[string]bool{}}
}

// WithSpool returns a store that also reads the packs in s.
func (ps *Store) WithSpool(s *Spool) *Store {
	with := *ps
	with.spool = s
	return &with
}

// Spooling returns a store whose PutPack writes to the spool in place of the bucket, and then calls written.
func (ps *Store) Spooling(written func(key string)) *Store {
	with := *ps
	with.spooled = written
	return &with
}

func (s *Spool) put(key string, pack []byte) error {
	_ = os.Mkdir(s.dir, 0o700) // The write reports what is wrong.
	s.mu.Lock()
	s.packs[key] = format.Ref{} // So that the remains of a failure are removed.
	s.mu.Unlock()
	if err := s.write(key, pack); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	writeBackLater(cachePath(s.dir, key), func() bool { return s.dying(key) })
	whole := format.Ref{Key: key, Length: uint64(len(pack)), Sum: xxh3.Hash(pack)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs[key] = whole
	return nil
}

// Weigh says how many bytes the newest cut reads of each pack. Nobody may change the map afterwards.
func (s *Spool) Weigh(live map[string]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.live = live
}

// dying reports whether most of a pack is known to be dead.
func (s *Spool) dying(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	live, weighed := s.live[key]
	return weighed && 2*uint64(live) < s.packs[key].Length
}

// Open opens a pack for reading, and returns its size. Its content stays until it is closed, even if the pack dies.
func (s *Spool) Open(key string) (*os.File, int64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, err := os.Open(cachePath(s.dir, key))
	if err != nil {
		return nil, 0, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_SH|unix.LOCK_NB); err != nil {
		return nil, 0, errors.Join(err, f.Close())
	}
	return f, int64(s.packs[key].Length), nil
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

// Retain drops the packs that are not wanted. Their room goes to the next packs, or comes back within 20 s.
func (s *Spool) Retain(wanted func(key string) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range s.packs {
		if !wanted(key) {
			s.retireLocked(key)
		}
	}
}

// Abandon drops the packs of a cut that has failed, and gives back at once all the room that no pack has.
func (s *Spool) Abandon(keys ...string) {
	s.Retain(func(key string) bool { return !slices.Contains(keys, key) })
	s.spares.Empty()
}

// notePath lies beside the directory, so that a spool which has been removed is not taken for one that held nothing.
func (s *Spool) notePath() string { return filepath.Join(filepath.Dir(s.dir), "newest-cut") }

// A Note tells the next worker of the newest cut.
type Note struct {
	// Ref is the cut's manifest.
	format.Ref
	// The rest is as in its offer. Version 6 leaves out Sequence and Recovery.
	Packs    []format.Ref  `json:"packs"`
	Ran      time.Duration `json:"ran"`
	Changed  uint64        `json:"changed"`
	Sequence uint64        `json:"sequence"`
	Recovery string        `json:"recovery,omitempty"`
}

// Note replaces the spool's note.
func (s *Spool) Note(n Note) error {
	s.mu.Lock()
	s.noted = true
	s.mu.Unlock()
	if err := statefile.SaveUntilReboot(s.notePath(), n); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	return nil
}

// Reopen takes over the packs of the cut that an earlier worker has noted. The note is zero if there is none.
func (s *Spool) Reopen() (n Note, _ error) {
	data, err := os.ReadFile(s.notePath())
	if errors.Is(err, fs.ErrNotExist) {
		return n, nil
	} else if err != nil {
		return n, err
	}
	if err := json.Unmarshal(data, &n); err != nil {
		return Note{}, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, whole := range n.Packs {
		if info, err := os.Stat(cachePath(s.dir, whole.Key)); err != nil || uint64(info.Size()) != whole.Length {
			return n, fmt.Errorf("%w: the spool lacks %s", format.ErrCorrupt, whole.Key)
		}
		s.packs[whole.Key] = whole
	}
	s.removeOthers(n.Packs)
	return n, nil
}

// removeOthers removes the packs of a cut or a commit that an earlier worker has not finished.
func (s *Spool) removeOthers(packs []format.Ref) {
	wanted := map[string]bool{}
	for _, whole := range packs {
		wanted[cachePath(s.dir, whole.Key)] = true
	}
	removeAllBut(s.dir, wanted)
}

// removeAllBut leaves what it cannot remove to go with the instance.
func removeAllBut(dir string, wanted map[string]bool) {
	entries, _ := os.ReadDir(dir)
	removeEntries(dir, entries, wanted)
}

// removeEntries removes those files of dir whose paths are not wanted. What it cannot remove is left for the next time.
func removeEntries(dir string, entries []os.DirEntry, wanted map[string]bool) {
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); !wanted[path] {
			_ = os.RemoveAll(path)
		}
	}
}

// Clear empties the spool. The room comes back in the background, as gigabytes take long to free.
func (s *Spool) Clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.noted && len(s.packs) == 0 {
		return
	}
	s.noted = false
	clear(s.packs)
	_ = os.Remove(s.notePath()) // One that stays names a cut that cannot be used, and is known by that.
	if gone := s.dir + "." + format.NewID(); os.Rename(s.dir, gone) == nil {
		go func() { _ = os.RemoveAll(gone) }() // Otherwise it goes with the instance.
	} else {
		_ = os.RemoveAll(s.dir) // Likewise.
	}
	s.spares.Empty() // Their files have gone with the directory.
}
