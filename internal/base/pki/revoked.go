package pki

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/statefile"
)

// The keys of the lists of revocations in the store. That of workers grows with each replacement, and no worker needs it.
const (
	RevokedWorkersKey = "access/revoked-workers"
	RevokedOthersKey  = "access/revoked"
)

// saveTime is how long a revocation waits for its file.
const saveTime = 5 * time.Second

// ErrRevoked means that a peer's credentials are no longer valid.
var ErrRevoked = errors.New("revoked: get new ones from stet issue")

// A RevocationList gives, by "ROLE/NAME", the Unix time until which all that was issued is revoked.
type RevocationList map[string]int64

// Revocation returns a list that revokes all that has been issued to a holder by now, and that list's key.
func Revocation(role Role, node string) (key string, list RevocationList) {
	holder := string(role) + "/" + node
	return keyOf(holder), RevocationList{holder: time.Now().Unix()}
}

func keyOf(holder string) string {
	if strings.HasPrefix(holder, string(Worker)+"/") {
		return RevokedWorkersKey
	}
	return RevokedOthersKey
}

// ParseRevocations reads a stored list. No data is an empty one.
func ParseRevocations(data []byte) (RevocationList, error) {
	list := RevocationList{}
	if len(data) == 0 {
		return list, nil
	}
	return list, json.Unmarshal(data, &list)
}

// Merge adds other to l, and reports whether that changed it.
func (l RevocationList) Merge(other RevocationList) (changed bool) {
	for holder, until := range other {
		if l[holder] < until {
			l[holder], changed = until, true
		}
	}
	return changed
}

// revocations are all that a process has heard of.
type revocations struct {
	mu   sync.RWMutex
	list RevocationList
	// watches holds the peers that are being served.
	watches map[*watch]struct{}
	// file, if set, keeps the list for the next process. Unsaved says that it lacks something, and saving orders its writes.
	file    string
	unsaved atomic.Bool
	saving  sync.Mutex
	failing bool // The last write has failed.
}

type watch struct {
	state   *tls.ConnectionState
	revoked func(error)
}

// Revoke makes the identity refuse the listed credentials from now on.
func (id *Identity) Revoke(list RevocationList) {
	if watches, changed := id.merge(list); changed {
		for _, w := range watches {
			id.settle(w)
		}
		sever()
	}
	id.revoked.save()
}

// save brings the file up to date, or leaves that to a later call. A disk that hangs holds up no request, and no further revocation.
func (r *revocations) save() {
	patience := time.After(saveTime)
	for !r.saving.TryLock() {
		select {
		case <-patience:
			return
		case <-time.After(saveTime / 100):
		}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer r.saving.Unlock()
		r.write()
	}()
	select {
	case <-patience:
	case <-done:
	}
}

func (r *revocations) write() {
	if !r.unsaved.Swap(false) && !r.failing {
		return
	}
	r.mu.RLock()
	file, list := r.file, maps.Clone(r.list)
	r.mu.RUnlock()
	if file == "" {
		return
	}
	err := cmp.Or(os.MkdirAll(filepath.Dir(file), 0o700), statefile.Keep(file, list))
	if err != nil && !r.failing {
		slog.Warn("cannot keep the revocations for the next start", "error", err)
	}
	r.failing = err != nil
}

// RememberRevocations keeps all that the identity refuses in a node's directory, and refuses what an earlier process has kept there.
// A node that starts while the store is away would otherwise admit them all again. Without a directory it does nothing.
func (id *Identity) RememberRevocations(dir string) {
	if dir == "" {
		return
	}
	authority := sha256.Sum256(id.authority.Raw) // A gateway has no other tie to its directory, and another cluster has the same names.
	file := filepath.Join(dir, fmt.Sprintf("revoked-%x.json", authority[:8]))
	list, err := statefile.Load[RevocationList](file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("revoked credentials are served until the store has been read", "error", err)
	}
	id.Revoke(list)
	id.revoked.mu.Lock()
	defer id.revoked.mu.Unlock()
	id.revoked.file = file
}

// Revoked returns all that the identity refuses.
func (id *Identity) Revoked() RevocationList {
	id.revoked.mu.RLock()
	defer id.revoked.mu.RUnlock()
	return maps.Clone(id.revoked.list)
}

// RevokedUntil returns one holder's entry in that, or 0.
func (id *Identity) RevokedUntil(holder string) int64 {
	id.revoked.mu.RLock()
	defer id.revoked.mu.RUnlock()
	return id.revoked.list[holder]
}

// RevokedUnder returns the part of that which belongs in the stored list with a key.
func (id *Identity) RevokedUnder(key string) RevocationList {
	list := id.Revoked()
	maps.DeleteFunc(list, func(holder string, _ int64) bool { return keyOf(holder) != key })
	return list
}

// merge returns the watches that the list may concern.
func (id *Identity) merge(list RevocationList) (_ []*watch, changed bool) {
	id.revoked.mu.Lock()
	defer id.revoked.mu.Unlock()
	if id.revoked.list == nil {
		id.revoked.list = RevocationList{}
	}
	if !id.revoked.list.Merge(list) {
		return nil, false
	}
	id.revoked.unsaved.Store(true)
	return slices.Collect(maps.Keys(id.revoked.watches)), true
}

// OnRevoked calls revoked once, in a goroutine of its own, when the certificate at the other end of a connection is. Stop ends the watch.
func (id *Identity) OnRevoked(state *tls.ConnectionState, revoked func(error)) (stop func()) {
	w := &watch{state, revoked}
	id.revoked.mu.Lock()
	if id.revoked.watches == nil {
		id.revoked.watches = map[*watch]struct{}{}
	}
	id.revoked.watches[w] = struct{}{}
	id.revoked.mu.Unlock()
	id.settle(w)
	return func() { id.unwatch(w) }
}

func (id *Identity) settle(w *watch) {
	if err := id.CheckPeer(w.state); err != nil && id.unwatch(w) {
		go w.revoked(err)
	}
}

func (id *Identity) unwatch(w *watch) (was bool) {
	id.revoked.mu.Lock()
	defer id.revoked.mu.Unlock()
	_, was = id.revoked.watches[w]
	delete(id.revoked.watches, w)
	return was
}

func (id *Identity) check(role Role, node string, issued time.Time) error {
	id.revoked.mu.RLock()
	defer id.revoked.mu.RUnlock()
	if until, ok := id.revoked.list[string(role)+"/"+node]; ok && issued.Unix() <= until {
		return fmt.Errorf("the credentials of %s %s are %w", role, node, ErrRevoked)
	}
	return nil
}

// VerifyConnection is [Identity.CheckPeer] for a [tls.Config].
func (id *Identity) VerifyConnection(state tls.ConnectionState) error { return id.CheckPeer(&state) }

// CheckPeer returns [ErrRevoked] if the certificate at the other end of a connection is. State may be nil.
func (id *Identity) CheckPeer(state *tls.ConnectionState) error {
	role, node := Peer(state)
	if role == "" {
		return nil
	}
	return id.check(role, node, PeerIssued(state))
}

// PeerIssued is [Identity.Issued] for the other end of a connection, which must have shown a certificate.
func PeerIssued(state *tls.ConnectionState) time.Time { return issued(state.VerifiedChains[0][0]) }

// Issued returns the time of the identity's certificate, as a [RevocationList] counts it.
func (id *Identity) Issued() time.Time { return issued(id.pair.Leaf) }

func issued(c *x509.Certificate) time.Time { return c.NotBefore.Add(backdate) }
