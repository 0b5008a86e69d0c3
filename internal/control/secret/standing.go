package secret

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stet-run/stet/internal/control/index"
)

// A recovery of the store can bring an earlier vault back. So the index says which secrets stand, and a vault loses any
// that were removed or replaced since it was written. See journal/bugs/a-recovery-brought-removed-secrets-back.md.

// namePart has the bits of a stamp that only its secret's name decides.
const namePart uint64 = 0xffff_ffff << 32

// An edition is one value of one secret.
type edition struct {
	// Stamp is as in [index.Secrets].
	Stamp   uint64    `json:"stamp"`
	Updated time.Time `json:"updated"`
}

func (s *secret) edition() edition {
	stamp := xxhash.Sum64String(s.Name)&namePart | xxhash.Sum64String(fmt.Sprint(s.ID, " ", s.Version))&^namePart
	return edition{Stamp: stamp, Updated: s.Updated.Round(0)}
}

// standsIn reports whether the index knows of no removal or replacement. An edition that is newer than the index's record stands:
// its leader has died before it could note that, or had version 7.
func (e edition) standsIn(standing index.Secrets) bool {
	_, listed := slices.BinarySearch(standing.Stamps, e.Stamp)
	return listed || e.Updated.After(standing.Until)
}

func (v *vault) editions() map[uint64]edition {
	all := map[uint64]edition{}
	for _, s := range v.Secrets {
		e := s.edition()
		all[e.Stamp] = e
	}
	return all
}

// noteGone sets Gone after a change, from the editions that the vault had before it.
func (v *vault) noteGone(before map[uint64]edition, standing index.Secrets) {
	now := v.editions()
	for stamp, e := range before {
		if _, kept := now[stamp]; !kept {
			v.Gone = append(v.Gone, e)
		}
	}
	v.Gone = slices.DeleteFunc(v.Gone, func(e edition) bool { return !e.standsIn(standing) })
}

// standing returns what the index should have of the vault, in place of was. A secret that the vault merely lacks stands until its
// name is used again, since a later backup may yet be put back.
func (v *vault) standing(was index.Secrets) index.Secrets {
	now, present, used := index.Secrets{Until: was.Until}, v.editions(), map[uint64]bool{}
	for _, e := range slices.AppendSeq(slices.Clone(v.Gone), maps.Values(present)) {
		if e.standsIn(was) {
			used[e.Stamp&namePart] = true
		}
		if e.Updated.After(now.Until) {
			now.Until = e.Updated
		}
	}
	now.Stamps = slices.DeleteFunc(slices.Clone(was.Stamps), func(stamp uint64) bool { return used[stamp&namePart] })
	now.Stamps = slices.AppendSeq(now.Stamps, maps.Keys(present))
	slices.Sort(now.Stamps)
	return now
}

// dropRevived removes the secrets that no longer stand, and returns their names.
func (v *vault) dropRevived(standing index.Secrets) (names []string) {
	v.Secrets = slices.DeleteFunc(v.Secrets, func(s secret) bool {
		if s.edition().standsIn(standing) {
			return false
		}
		names = append(names, s.Name)
		return true
	})
	return names
}

// timeAfter returns the time for a change, which is later than the index's record even if this leader's clock is behind.
func timeAfter(standing index.Secrets) time.Time {
	if now := time.Now(); now.After(standing.Until) {
		return now
	}
	return standing.Until.Add(time.Nanosecond)
}
