package snapshot

import (
	"context"
	"strconv"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// This file keeps a deletion that was decided before a recovery from landing after it, however long it was on its way.
// Most of an actor's objects lie in other groups than its head, so no swap can do that. Each group has a guard instead,
// which holds the name of the last recovery. A deletion carries the name that its sender knew before it read the head.

// GuardPrefix begins the keys of the guards.
const GuardPrefix = "recovery-guards/"

// guardNames is enough names for one to fall in each of several hundred groups.
const guardNames = 1 << 14

// guardKeys yields names with their groups. The first in a group is its guard.
func (r *Repo) guardKeys(yield func(group int, key string) bool) {
	for n := range guardNames {
		key := GuardPrefix + strconv.Itoa(n)
		if group := r.store.Group(key); group == blob.NoGroup || !yield(group, key) {
			return
		}
	}
}

func (r *Repo) knownRecovery() string {
	name, _ := r.recovery.Load().(string)
	return name
}

// guard returns what stops the deletion of a key once there has been another recovery than the one named.
func (r *Repo) guard(key, recovery string) blob.Guard {
	wanted := r.store.Group(key)
	for group, key := range r.guardKeys {
		if group == wanted {
			return blob.Guard{Key: key, Value: recovery}
		}
	}
	return blob.Guard{}
}

// RaiseGuards stops all deletions but those whose senders have heard [Repo.Announce] tell of this recovery. Every head must have its mark.
func (r *Repo) RaiseGuards(ctx context.Context, recovery string) error {
	raised := map[int]bool{}
	for group, key := range r.guardKeys {
		if !raised[group] {
			if err := r.overwrite(ctx, key, []byte(recovery)); err != nil {
				return err
			}
		}
		raised[group] = true
	}
	return nil
}
