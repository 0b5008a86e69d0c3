package secret

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stet-run/stet/internal/control/index"
)

// A recovery of the store can bring an earlier vault back. So the index says which secrets stand, and a vault loses any
// that were removed or replaced since it was written. See journal/bugs/a-recovery-brought-removed-secrets-back.md.

func (s *secret) stamp() uint64 { return xxhash.Sum64String(fmt.Sprint(s.ID, " ", s.Version)) }

// standing returns what the index should have of the vault, in place of was.
func (v *vault) standing(was index.Secrets) index.Secrets {
	now := index.Secrets{Until: was.Until}
	for _, s := range v.Secrets {
		now.Stamps = append(now.Stamps, s.stamp())
		if s.Updated.After(now.Until) {
			now.Until = s.Updated.Round(0)
		}
	}
	slices.Sort(now.Stamps)
	return now
}

// dropRevived removes the secrets that no longer stand, and returns their names. One that is newer than the index's record stays:
// its leader has died before it could note that, or had version 7.
func (v *vault) dropRevived(standing index.Secrets) (names []string) {
	v.Secrets = slices.DeleteFunc(v.Secrets, func(s secret) bool {
		if _, stands := slices.BinarySearch(standing.Stamps, s.stamp()); stands || s.Updated.After(standing.Until) {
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
