package leader

import (
	"maps"
	"slices"

	"github.com/stet-run/stet/internal/control/index"
)

// Secrets returns what the index has of a tenant's. The caller must not change it.
func (s State) Secrets(tenant string) index.Secrets { return s.t.secrets[tenant] }

// TenantsWithSecrets returns those of which it has anything.
func (s State) TenantsWithSecrets() []string { return slices.Collect(maps.Keys(s.t.secrets)) }

// NoteSecrets replaces what the index has of a tenant's secrets, if that differs.
func (tx Tx) NoteSecrets(tenant string, now index.Secrets) {
	if was := tx.t.secrets[tenant]; !was.Until.Equal(now.Until) || !slices.Equal(was.Stamps, now.Stamps) {
		tx.t.secrets[tenant] = now
		tx.t.queueLocked(index.PutSecrets(tenant, now))
	}
}
