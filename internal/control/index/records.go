package index

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

// The keys in etcd. Those under indexPrefix hold JSON.
const (
	leaderKey   = "/stet/v1/leader"
	indexPrefix = "/stet/v1/index/"
	// requestKeys lie outside the index, so that a new leader grants leases before it has read them.
	requestKeys = "/stet/v1/requests/"

	actorKeys    = indexPrefix + "actors/"
	workerKeys   = indexPrefix + "workers/"
	leaseKeys    = indexPrefix + "leases/"
	memberKeys   = indexPrefix + "members/"
	noteKeys     = indexPrefix + "notes/"
	bundleKeys   = indexPrefix + "bundles/"
	releasedKeys = indexPrefix + "released/"
	fedKeys      = indexPrefix + "fed/"
	secretKeys   = indexPrefix + "secrets/"
	eraKey       = indexPrefix + "era"
	notedKey     = indexPrefix + "noted"
	haltedKey    = indexPrefix + "halted"
	serialKey    = indexPrefix + "serial"
	recoveryKey  = indexPrefix + "recovery"
	pulseKey     = indexPrefix + "pulse"
	completeKey  = indexPrefix + "complete"
	wrappedKey   = indexPrefix + "key"
)

const (
	etcdTimeout = 5 * time.Second
	// The limits of one transaction, within etcd's defaults.
	maxTxnOps, maxTxnBytes = 128, 256 << 10
)

// A Member is a controller or a gateway.
type Member struct {
	Name    string   `json:"name"`
	Role    pki.Role `json:"role"`
	Address string   `json:"address"`
	// Peer is where a gateway serves its metrics.
	Peer string `json:"peer,omitempty"`
	// Origins is the pattern of a gateway's origins.
	Origins string `json:"origins,omitempty"`
	// Version is what it has reported of its build.
	Version uint32 `json:"version,omitempty"`
}

// Secrets says which of a tenant's secrets have been neither removed nor replaced. It shows neither names nor values.
type Secrets struct {
	// Until is the latest time at which any secret that it has had was set.
	Until time.Time `json:"until"`
	// Stamps has a hash of the name, the ID and the version of each.
	Stamps []uint64 `json:"stamps,omitempty"`
}

// Contents are all that the index holds.
type Contents struct {
	placement.Index
	// WrittenBy has, for each of the Actors, a reading of this controller's monotonic clock that is no earlier than its last write.
	WrittenBy []time.Time
	// WatchedFrom is since when this process has seen the writes of this index.
	WatchedFrom time.Time
	// Version is the cluster's, or 0 if the index is new or from before version 6.
	Version version.Version
	Members []Member
	// Notes, by their [Write.Key], may have yet to reach their feeds. Released has, by tenant, the key of a note up to which all have.
	Notes    map[string]Notes
	Released map[string]string
	// Fed has the tenants whose feeds have begun. Era is as in [feed.Standing].
	Fed map[string]bool
	Era string
	// Secrets is by tenant.
	Secrets map[string]Secrets
	// Complete says that every head in the store has its record.
	Complete bool
	// Recovery names the last recovery of the store since which all heads have been looked at.
	Recovery string
	// Pulse is the last that the store has confirmed.
	Pulse recovery.Beat
	// noted is the last serial that a leader of version 6 has written beside older ones.
	serial, noted uint64
	// loaded becomes Actors, which would be copied each time that it grew.
	loaded []*placement.Record
}

func (x *Contents) add(cipher *keyring.Cipher, key string, value []byte) error {
	switch {
	case strings.HasPrefix(key, actorKeys):
		return x.addActor(cipher, value)
	case strings.HasPrefix(key, workerKeys):
		return appendJSON(&x.Nodes, value)
	case strings.HasPrefix(key, leaseKeys):
		return appendJSON(&x.Leases, value)
	case strings.HasPrefix(key, memberKeys) && key != versionKey:
		return appendJSON(&x.Members, value)
	case strings.HasPrefix(key, noteKeys), strings.HasPrefix(key, bundleKeys):
		return setJSON(&x.Notes, key, value)
	case strings.HasPrefix(key, releasedKeys):
		return setJSON(&x.Released, key[len(releasedKeys):], value)
	case strings.HasPrefix(key, fedKeys):
		return setJSON(&x.Fed, key[len(fedKeys):], value)
	case strings.HasPrefix(key, secretKeys):
		return setJSON(&x.Secrets, key[len(secretKeys):], value)
	case key == eraKey:
		return json.Unmarshal(value, &x.Era)
	case key == notedKey:
		return json.Unmarshal(value, &x.noted)
	case key == haltedKey:
		return json.Unmarshal(value, &x.Halted)
	case key == serialKey:
		return json.Unmarshal(value, &x.serial)
	case key == recoveryKey:
		return json.Unmarshal(value, &x.Recovery)
	case key == pulseKey:
		return json.Unmarshal(value, &x.Pulse)
	case key == completeKey:
		return json.Unmarshal(value, &x.Complete)
	}
	return nil
}

// blank reports whether the index is new, or has been lost.
func (x *Contents) blank() bool { return !x.Complete && len(x.Actors)+len(x.Leases) == 0 }

// LacksNotes reports whether something may have happened of which neither the feeds nor Notes tell:
// the index has been lost, or its last leader may have had version 4, which notes nothing.
func (x *Contents) LacksNotes() bool {
	return x.blank() || x.Version == 0 && x.noted < x.serial && slices.ContainsFunc(x.Members, func(m Member) bool {
		return m.Role == pki.Controller && m.Version < 5
	})
}

func appendJSON[T any](list *[]T, data []byte) error {
	*list = append(*list, *new(T))
	return json.Unmarshal(data, &(*list)[len(*list)-1])
}

func setJSON[T any](m *map[string]T, key string, data []byte) error {
	if *m == nil {
		*m = map[string]T{}
	}
	var value T
	err := json.Unmarshal(data, &value)
	(*m)[key] = value
	return err
}

// A Write changes one key.
type Write struct {
	key string
	// value is nil to delete it.
	value any
	// tied puts it in one transaction with the next write, if there is one.
	tied bool
}

// Key returns the key that it changes.
func (w Write) Key() string { return w.key }

// Decision returns the write for one of the scheduler's.
func Decision(w placement.Write) (e Write) {
	switch {
	case w.Actor != nil:
		e = Write{key: actorKeys + w.Actor.ID, value: w.Actor}
	case w.Node != nil:
		e = Write{key: workerKeys + w.Node.Name, value: w.Node}
	case w.Lease != nil:
		e = Write{key: leaseKeys + w.Lease.Node + "/" + w.Lease.Lease, value: w.Lease}
	default:
		e = Write{key: haltedKey, value: w.Halted}
	}
	if w.Delete {
		e.value = nil
	}
	return e
}

// PutMember adds or replaces a member.
func PutMember(m Member) Write { return Write{key: memberKeys + m.Name, value: m} }

// DeleteMember forgets one.
func DeleteMember(name string) Write { return Write{key: memberKeys + name} }

// PutRequest stores what is known of a call. If tied, that is in one transaction with the next write.
func PutRequest(e ledger.Entry, tied bool) Write {
	return Write{key: requestKeys + e.Key, value: e, tied: tied}
}

// DeleteRequest forgets a call.
func DeleteRequest(key string) Write { return Write{key: requestKeys + key} }

// Notes are those under one key. They are stored compressed.
type Notes []feed.Note

// MarshalJSON implements [json.Marshaler].
func (n *Notes) MarshalJSON() ([]byte, error) {
	record, err := format.EncodeRecord([]feed.Note(*n))
	if err != nil {
		return nil, err
	}
	return json.Marshal(record)
}

// UnmarshalJSON implements [json.Unmarshaler]. It also reads a single note, as an index from before version 6 has them.
func (n *Notes) UnmarshalJSON(data []byte) error {
	if data[0] == '{' {
		return appendJSON((*[]feed.Note)(n), data)
	}
	var record []byte
	if err := json.Unmarshal(data, &record); err != nil {
		return err
	}
	return format.DecodeRecord(record, (*[]feed.Note)(n))
}

// PutNotes keeps notes for their feeds, in one transaction with the next write. They may grow until the commit begins.
func PutNotes(key string, notes *Notes) Write {
	return Write{key: bundleKeys + key, value: notes, tied: true}
}

// DeleteNotes forgets the notes under a [Write.Key].
func DeleteNotes(key string) Write { return Write{key: key} }

// PutReleased sets a tenant's entry in the Released of [Contents].
func PutReleased(tenant, key string) Write { return Write{key: releasedKeys + tenant, value: key} }

// PutFed adds a tenant to the Fed of [Contents].
func PutFed(tenant string) Write { return Write{key: fedKeys + tenant, value: true} }

// PutSecrets sets a tenant's entry in their Secrets.
func PutSecrets(tenant string, s Secrets) Write { return Write{key: secretKeys + tenant, value: s} }

// PutEra sets their Era.
func PutEra(name string) Write { return Write{key: eraKey, value: name} }

// PutRecovery sets the Recovery of [Contents].
func PutRecovery(name string) Write { return Write{key: recoveryKey, value: name} }

// PutPulse sets their Pulse.
func PutPulse(pulse recovery.Beat) Write { return Write{key: pulseKey, value: pulse} }

// PutComplete sets their Complete.
func PutComplete() Write { return Write{key: completeKey, value: true} }
