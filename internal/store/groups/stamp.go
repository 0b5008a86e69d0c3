package groups

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/store/record"
)

// ErrHole means that a database has lost writes that it had synced. Pebble silently
// does that, and keeps later ones, when the last record of its manifest is damaged.
var ErrHole = errors.New("the metadata has a hole")

// A Stamp counts the syncs in which a node has made Raft a promise. Peers remember the
// highest that they were told, and so can tell a disk that has gone back in time.
//
// It is stored as a key that each sync replaces with the next, beside key 0, which the
// first sync writes. A hole thus leaves a third key behind, or takes key 0 with it.
type Stamp struct {
	atomic.Uint64
	// Synced, if not nil, is told each new stamp before any promise under it is sent.
	Synced func(uint64)
	mu     sync.Mutex // held by Commit
}

const stampPrefix = "t"

func stampKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte(stampPrefix), n) }

// LoadStamp reads a database's stamp, or returns [ErrHole].
func LoadStamp(db *pebble.DB) (*Stamp, error) {
	var found []uint64
	err := record.Scan(db, []byte(stampPrefix), func(key, _ []byte) error {
		if len(key) != 8 {
			return fmt.Errorf("unknown stamp %q", key)
		}
		found = append(found, binary.BigEndian.Uint64(key))
		return nil
	})
	s := &Stamp{}
	switch {
	case err != nil || len(found) == 0:
		return s, err
	case len(found) != 2 || found[0] != 0:
		return nil, fmt.Errorf("%w: it has the stamps %v", ErrHole, found)
	}
	s.Store(found[1])
	return s, nil
}

// Commit syncs a batch under the next stamp.
func (s *Stamp) Commit(batch *pebble.Batch) error {
	return s.CommitUnder(batch, func(last uint64) uint64 { return last + 1 })
}

// CommitUnder is Commit under a stamp that after chooses, which must be above the last.
func (s *Stamp) CommitUnder(batch *pebble.Batch, after func(last uint64) uint64) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.Load()
	next := after(last)
	if last == 0 {
		err = batch.Set(stampKey(0), nil, nil)
	} else {
		err = batch.Delete(stampKey(last), nil)
	}
	if err := errors.Join(err, batch.Set(stampKey(next), nil, nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	if s.Synced != nil {
		s.Synced(next)
	}
	s.Store(next)
	return nil
}
