package packstore

import (
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// This file keeps copies of the store's records beside a spool, so that the next worker can take cuts while the store is down.
// They are only a cache, and outlast [Spool.Clear].

// RecordName is the name of the copy that a [Store] reads in place of ref.
func RecordName(ref format.Ref) string { return fmt.Sprint(ref.Key, "@", ref.Offset) }

func (s *Spool) copiesDir() string { return filepath.Join(filepath.Dir(s.dir), "spool-records") }

// HasCopy reports whether this process has kept a copy under a name.
func (s *Spool) HasCopy(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies[cachePath(s.copiesDir(), name)]
}

// KeepCopy keeps a record under a name.
func (s *Spool) KeepCopy(name string, record any) error {
	body, err := format.EncodeRecord(record)
	if err != nil {
		return err
	}
	path := cachePath(s.copiesDir(), name)
	_ = os.Mkdir(s.copiesDir(), 0o700) // The write reports what is wrong.
	if err := os.WriteFile(path, binary.LittleEndian.AppendUint64(body, seal(name, body)), 0o600); err != nil {
		return fmt.Errorf("%w: %w", ErrSpool, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies[path] = true
	return nil
}

// ReadCopy decodes what any process has kept under a name. It returns an [os.ErrNotExist] if there is nothing.
func (s *Spool) ReadCopy(name string, v any) error {
	path := cachePath(s.copiesDir(), name)
	data, err := os.ReadFile(path)
	if err == nil {
		data, err = unseal(name, data)
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.copies[path] = true
	s.mu.Unlock()
	return format.DecodeRecord(data, v)
}

// DropCopy removes a copy that this process has kept or read.
func (s *Spool) DropCopy(name string) {
	path := cachePath(s.copiesDir(), name)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.copies[path] {
		delete(s.copies, path)
		_ = os.Remove(path) // One that stays is known by its generation.
	}
}

// RetainCopies removes all copies but those with some names.
func (s *Spool) RetainCopies(names []string) {
	wanted := map[string]bool{}
	for _, name := range names {
		wanted[cachePath(s.copiesDir(), name)] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.copies, func(path string, _ bool) bool { return !wanted[path] })
	removeAllBut(s.copiesDir(), wanted)
}
