package recovery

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
func (s *Service) guardKeys(yield func(group int, key string) bool) {
	for n := range guardNames {
		key := GuardPrefix + strconv.Itoa(n)
		if group := s.store.Group(key); group == blob.NoGroup || !yield(group, key) {
			return
		}
	}
}

// Known returns what [Service.Last] has last read, without asking the store.
func (s *Service) Known() string {
	name, _ := s.last.Load().(string)
	return name
}

// Guard returns what stops the deletion of a key once there has been another recovery than the one named.
func (s *Service) Guard(key, recovery string) blob.Guard {
	wanted := s.store.Group(key)
	for group, key := range s.guardKeys {
		if group == wanted {
			return blob.Guard{Key: key, Value: recovery}
		}
	}
	return blob.Guard{}
}

// RaiseGuards stops all deletions but those whose senders have heard [Service.Announce] tell of this recovery. Every head must have its mark.
func (s *Service) RaiseGuards(ctx context.Context, recovery string) error {
	raised := map[int]bool{}
	for group, key := range s.guardKeys {
		if !raised[group] {
			if err := s.packs.Overwrite(ctx, key, []byte(recovery)); err != nil {
				return err
			}
		}
		raised[group] = true
	}
	return nil
}
