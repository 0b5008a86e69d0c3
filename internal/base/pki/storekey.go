package pki

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// derivable begins the access key of a store whose nodes all know workers' keys. No earlier release made one with a 1.
const derivable = "STET1"

// A StoreKey signs requests to the store.
type StoreKey struct{ Access, Secret string }

// NewStoreKey returns the key of a new store.
func NewStoreKey() StoreKey { return StoreKey{derivable + rand.Text()[:15], rand.Text() + rand.Text()} }

// ForWorker returns a key that is revoked with the worker's certificate, or k itself if its store knows no others.
func (k StoreKey) ForWorker(node string) StoreKey {
	if !strings.HasPrefix(k.Access, derivable) {
		return k
	}
	return k.derive(fmt.Sprintf("%s.%s.%d", k.Access, node, time.Now().Unix()))
}

func (k StoreKey) derive(access string) StoreKey {
	mac := hmac.New(sha256.New, []byte(k.Secret))
	mac.Write([]byte("worker " + access))
	return StoreKey{access, hex.EncodeToString(mac.Sum(nil))}
}

// WorkerKeys knows the keys that [StoreKey.ForWorker] has made of Key, and that Identity has not been told to revoke.
type WorkerKeys struct {
	Key      StoreKey
	Identity *Identity
}

// Secret returns that of a worker's access key, if it is valid.
func (w WorkerKeys) Secret(access string) (string, bool) {
	rest, ours := strings.CutPrefix(access, w.Key.Access+".")
	dot := strings.LastIndexByte(rest, '.')
	issued, err := strconv.ParseInt(rest[dot+1:], 10, 64)
	if !ours || dot < 0 || err != nil || w.Identity.check(Worker, rest[:dot], time.Unix(issued, 0)) != nil {
		return "", false
	}
	return w.Key.derive(access).Secret, true
}
