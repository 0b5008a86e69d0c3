package pki

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// derivable begins the access key of a store whose nodes all know workers' keys. No earlier release made one with a 1.
const derivable = "STET1"

// unshared begins a secret key that no controller is given. What they all need of it, to open tokens, follows joinMark in theirs.
const unshared, joinMark = "stet2-", "-join-"

// controllerMark begins the name in a controller's access key. No node's name has a colon.
const controllerMark = "controller:"

// A StoreKey signs requests to the store.
type StoreKey struct{ Access, Secret string }

// NewStoreKey returns the key of a new store.
func NewStoreKey() StoreKey {
	return StoreKey{derivable + rand.Text()[:15], unshared + rand.Text() + rand.Text()}
}

// ForWorker returns a key that is revoked with the worker's certificate, or k itself if its store knows no others.
func (k StoreKey) ForWorker(node string) StoreKey { return k.ForWorkerAsOf(node, time.Now()) }

// ForWorkerAsOf is [StoreKey.ForWorker] for a certificate that counts as issued at that time.
func (k StoreKey) ForWorkerAsOf(node string, issued time.Time) StoreKey {
	if !strings.HasPrefix(k.Access, derivable) {
		return k
	}
	return k.derive(fmt.Sprintf("%s.%s.%d", k.Access, node, issued.Unix()))
}

// ForController returns a key that is revoked with the controller's certificate, or k itself if controllers share that.
func (k StoreKey) ForController(node string) StoreKey {
	if !strings.HasPrefix(k.Secret, unshared) {
		return k
	}
	return k.ForWorker(controllerMark + node)
}

func (k StoreKey) derive(access string) StoreKey {
	secret := digest(k.Secret, "worker "+access)
	if strings.HasPrefix(access, k.Access+"."+controllerMark) {
		secret += joinMark + joinSecret(k.Secret)
	}
	return StoreKey{access, secret}
}

func digest(secret, text string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil))
}

// ControllersMAC signs a text alike on every controller, given the secret of its key to the store.
func ControllersMAC(secret, text string) string {
	return digest(digest(joinSecret(secret), "controllers"), text)
}

// joinSecret returns what the store's secret key and those of its controllers have in common.
func joinSecret(secret string) string {
	if strings.HasPrefix(secret, unshared) {
		return digest(secret, "join")
	}
	if own, common, found := strings.Cut(secret, joinMark); found && len(own) == 2*sha256.Size {
		return common
	}
	return secret
}

// WorkerKeys knows the keys that [StoreKey.ForWorker] and [StoreKey.ForController] have made of Key, and that Identity has not been told to revoke.
// While Key replaces Previous, it also knows that, and the keys made of it.
type WorkerKeys struct {
	Key, Previous StoreKey
	Identity      *Identity
}

// Secret returns that of an access key, if it is valid.
func (w WorkerKeys) Secret(access string) (string, bool) {
	k, role, _ := w.find(access)
	if role != "" && role != Store {
		k = k.derive(access)
	}
	return k.Secret, role != ""
}

// ErrExposed means that a request needs a certificate beside its key.
var ErrExposed = errors.New("a store node that was removed knows this key, so it works only with a node's or an admin's certificate: change the store's key")

// Worker returns the name of the worker to whose rights an access key is limited, or nothing if it may do everything.
// It fails with [ErrRevoked] or [ErrExposed] if the key is not valid on that connection. State may be nil.
func (w WorkerKeys) Worker(access string, state *tls.ConnectionState) (string, error) {
	_, role, node := w.find(access)
	if role == "" {
		return "", ErrRevoked
	}
	if w.Identity.check(storeKeyRole, keyID(access), time.Time{}) != nil { // Anyone may have made it, so only the certificate counts.
		switch shown, holder := Peer(state); {
		case shown == Worker:
			return holder, nil
		case shown != Admin && shown != Controller && shown != Store:
			return "", ErrExposed
		}
	}
	if role != Worker {
		return "", nil
	}
	return node, nil
}

// Grant signs a text, for [WorkerKeys.Granted]. Any key must be able to: a store also knows workers by their certificates.
func (k StoreKey) Grant(text string) string {
	if k.Secret == "" {
		return ""
	}
	return k.Access + " " + digest(k.Secret, "grant "+text)
}

// Granted reports whether a valid key that is no worker's has made grant of text.
func (w WorkerKeys) Granted(grant, text string) bool {
	access, _, _ := strings.Cut(grant, " ")
	secret, valid := w.Secret(access)
	_, role, _ := w.find(access)
	return valid && role != Worker && grant != "" && hmac.Equal([]byte(grant), []byte(StoreKey{access, secret}.Grant(text)))
}

// Countersign signs a text that store nodes pass to each other through the holder of a valid access key. It takes the store's key of
// which that was made, since every node that serves the holder has it, also while the store's key is being changed.
func (w WorkerKeys) Countersign(access string, text []byte) string {
	k, _, _ := w.find(access)
	return digest(cmp.Or(k.Secret, w.Key.Secret), "token "+string(text))
}

// storeKeyRole stands in a [RevocationList] before a key that a revoked store node has held.
const storeKeyRole Role = "store-key"

// Expose adds to l that a revoked store node has held the key of which access was made, and so can make all others.
func (l RevocationList) Expose(access string) {
	l[string(storeKeyRole)+"/"+keyID(access)] = time.Now().Unix()
}

// keyID returns what a store's access key and those made of it have in common.
func keyID(access string) string {
	id, _, _ := strings.Cut(access, ".")
	return id
}

// find returns the key of which a valid access key was made, and its holder.
func (w WorkerKeys) find(access string) (_ StoreKey, _ Role, node string) {
	for _, k := range []StoreKey{w.Key, w.Previous} {
		if k.Access == "" || k.Secret == "" {
			continue
		}
		if access == k.Access {
			return k, Store, ""
		}
		rest, ours := strings.CutPrefix(access, k.Access+".")
		dot := strings.LastIndexByte(rest, '.')
		issued, err := strconv.ParseInt(rest[dot+1:], 10, 64)
		if !ours || dot <= 0 || err != nil {
			continue
		}
		role := Worker
		node, isController := strings.CutPrefix(rest[:dot], controllerMark)
		if isController {
			role = Controller
		}
		if w.Identity.check(role, node, time.Unix(issued, 0)) == nil {
			return k, role, node
		}
	}
	return StoreKey{}, "", ""
}
