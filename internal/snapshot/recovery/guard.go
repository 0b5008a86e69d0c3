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

// guardNames is enough names for one to fall in each of several thousand groups.
const guardNames = 1 << 17

func guardKeys(yield func(string) bool) {
	for n := 0; n < guardNames && yield(GuardPrefix+strconv.Itoa(n)); n++ {
		continue
	}
}

// GuardKey returns the key of a group's guard: the first name that lies in it.
func GuardKey(inGroup func(key string) bool) string {
	for key := range guardKeys {
		if inGroup(key) {
			return key
		}
	}
	return ""
}

// Known returns what [Service.Last] has last read, without asking the store.
func (s *Service) Known() string {
	name, _ := s.last.Load().(string)
	return name
}

// Guard returns what stops the deletion of a key once there has been another recovery than the one named.
func (s *Service) Guard(key, recovery string) blob.Guard {
	for {
		group := s.store.Group(key)
		if group == blob.NoGroup {
			return blob.Guard{}
		}
		inGroup := func(name string) bool { return s.store.Group(name) == group }
		known, _ := s.guards.Load(group)
		guard, _ := known.(string)
		if guard == "" || !inGroup(guard) {
			guard = GuardKey(inGroup)
			s.guards.Store(group, guard)
		}
		if s.store.Group(key) == s.store.Group(guard) || guard == "" { // Or else the groups have split meanwhile.
			return blob.Guard{Key: guard, Value: recovery}
		}
	}
}

// RaiseGuards stops all deletions but those whose senders have heard [Service.Announce] tell of this recovery. Every head must have its mark.
func (s *Service) RaiseGuards(ctx context.Context, recovery string) error {
	raised := map[int]bool{}
	for key := range guardKeys {
		group := s.store.Group(key)
		if group == blob.NoGroup {
			break
		}
		if !raised[group] {
			if err := s.packs.Overwrite(ctx, key, []byte(recovery)); err != nil {
				return err
			}
		}
		raised[group] = true
	}
	return nil
}
