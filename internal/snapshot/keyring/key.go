package keyring

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Key is one of the cluster's keys, which its operator keeps.
type Key struct {
	// Serial orders a cluster's keys. It is 0 for one that was made with the cluster.
	Serial uint32
	secret secret
}

// NewKey returns a random key.
func NewKey(serial uint32) Key { return Key{serial, newSecret()} }

// ID names the key, and is no secret.
func (k Key) ID() string {
	sum := k.secret.derive(fmt.Sprint("id ", k.Serial))
	return fmt.Sprintf("%d-%x", k.Serial, sum[:6])
}

// String keeps the secret out of messages.
func (k Key) String() string { return k.ID() }

// Text returns the key as one word, which is secret. The ID in it also serves as a checksum.
func (k Key) Text() string { return fmt.Sprintf("stetkey-%s-%x", k.ID(), k.secret[:]) }

// SharedSecret returns one that every controller and the operator have, and no user, or "" if there is none. Without a key to the store,
// as when each machine has credentials of its own, it is the cluster's oldest key, which stays when a newer one is added.
func SharedSecret(storeSecret string, keys []Key) string {
	if storeSecret != "" || len(keys) == 0 {
		return storeSecret
	}
	return slices.MinFunc(keys, func(a, b Key) int { return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.ID(), b.ID())) }).Text()
}

// ParseKey undoes [Key.Text]. Its error repeats nothing of the text.
func ParseKey(text string) (Key, error) {
	if parts := strings.Split(text, "-"); len(parts) == 4 {
		serial, _ := strconv.ParseUint(parts[1], 10, 32) // Any mistake shows in the comparison.
		raw, _ := hex.DecodeString(parts[3])
		k := Key{Serial: uint32(serial)}
		if copy(k.secret[:], raw); k.Text() == text {
			return k, nil
		}
	}
	return Key{}, errors.New("a cluster key is mistyped or cut short: copy it again, from stetkey- to the end of its line")
}
