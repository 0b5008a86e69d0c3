package index

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

// The keys in etcd. Those under indexPrefix hold JSON.
const (
	leaderKey   = "/stet/v1/leader"
	indexPrefix = "/stet/v1/index/"
	// requestKeys lie outside the index, so that a new leader grants leases before it has read them.
	requestKeys = "/stet/v1/requests/"

	actorKeys   = indexPrefix + "actors/"
	workerKeys  = indexPrefix + "workers/"
	leaseKeys   = indexPrefix + "leases/"
	memberKeys  = indexPrefix + "members/"
	noteKeys    = indexPrefix + "notes/"
	haltedKey   = indexPrefix + "halted"
	serialKey   = indexPrefix + "serial"
	recoveryKey = indexPrefix + "recovery"
	completeKey = indexPrefix + "complete"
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

// Contents are all that the index holds.
type Contents struct {
	placement.Index
	Members []Member
	// Notes may have yet to reach their feeds.
	Notes []feed.Note
	// Complete says that every head in the store has its record.
	Complete bool
	// Recovery names the last recovery of the store since which all heads have been looked at.
	Recovery string
	serial   uint64
}

func (x *Contents) add(key string, value []byte) error {
	switch {
	case strings.HasPrefix(key, actorKeys):
		return appendJSON(&x.Actors, value)
	case strings.HasPrefix(key, workerKeys):
		return appendJSON(&x.Nodes, value)
	case strings.HasPrefix(key, leaseKeys):
		return appendJSON(&x.Leases, value)
	case strings.HasPrefix(key, memberKeys):
		return appendJSON(&x.Members, value)
	case strings.HasPrefix(key, noteKeys):
		return appendJSON(&x.Notes, value)
	case key == haltedKey:
		return json.Unmarshal(value, &x.Halted)
	case key == serialKey:
		return json.Unmarshal(value, &x.serial)
	case key == recoveryKey:
		return json.Unmarshal(value, &x.Recovery)
	case key == completeKey:
		return json.Unmarshal(value, &x.Complete)
	}
	return nil
}

func appendJSON[T any](list *[]T, data []byte) error {
	*list = append(*list, *new(T))
	return json.Unmarshal(data, &(*list)[len(*list)-1])
}

// A Write changes one key.
type Write struct {
	key string
	// value is nil to delete it.
	value any
	// tied puts it in one transaction with the next write, if there is one.
	tied bool
}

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

// PutNote keeps a note for a feed, in one transaction with the next write.
func PutNote(n feed.Note) Write { return Write{key: noteKeys + n.Key, value: n, tied: true} }

// DeleteNote forgets one.
func DeleteNote(key string) Write { return Write{key: noteKeys + key} }

// PutRecovery sets the Recovery of [Contents].
func PutRecovery(name string) Write { return Write{key: recoveryKey, value: name} }

// PutComplete sets their Complete.
func PutComplete() Write { return Write{key: completeKey, value: true} }
