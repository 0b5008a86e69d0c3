package packstore

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/keylock"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// siblingPatience is how long a reader waits for another to fetch the same bytes. That one may have a lower priority.
const siblingPatience = time.Second

// inheritedReads has a key for each range that is being fetched.
var inheritedReads keylock.Map

// inherited is where forks keep what they have read of their ancestors' packs.
type inherited struct{ dir, ownPrefix string }

// WithInherited returns a store for a fork that leaves in dir what it reads of other actors' packs, and looks there first.
// Any number may share dir. Like that of [Store.WithCache], it may be damaged or removed at any time.
func (ps *Store) WithInherited(dir, id string) *Store {
	shared := *ps
	shared.inherited = &inherited{dir, format.DataPrefix(id)}
	return &shared
}

// has reports false for a nil i.
func (i *inherited) has(key string) bool { return i != nil && !strings.HasPrefix(key, i.ownPrefix) }

func (ps *Store) fetchInherited(ctx context.Context, key string, p []byte, off uint64, check func() error) error {
	dir := ps.inherited.dir
	cached := func() bool { return readPack(dir, key, p, off) && check() == nil }
	if cached() {
		return nil
	}
	wait, cancel := context.WithTimeout(ctx, siblingPatience)
	defer cancel()
	if unlock, err := inheritedReads.Lock(wait, fmt.Sprintln(dir, key, off, len(p))); err == nil {
		defer unlock()
	}
	if cached() {
		return nil
	}
	err := ps.download(ctx, key, p, off, check)
	if err == nil {
		_ = writePack(dir, key, p, off) // The next reader then asks the bucket.
	}
	return err
}
