package keyring

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// A Ring opens all objects of one actor and, if that is a fork, those of its ancestors that it began with. It opens the actor's image too.
// Nil opens nothing. Goroutines may share it.
type Ring struct {
	keys    ringKeys
	encoded []byte
	// recent spares a derivation for each frame. It is by the low bits of objects' numbers.
	recent [64]atomic.Pointer[namedCipher]
}

type namedCipher struct {
	object string
	cipher *Cipher
}

// ringKeys is encoded canonically. Heads hold the hash of that, so it must not change.
type ringKeys struct {
	_     struct{} `cbor:",toarray"`
	Actor string
	Own   secret
	// Inherited is by series.
	Inherited map[string][]node
}

var canonical, _ = cbor.EncOptions{Sort: cbor.SortCoreDeterministic, NilContainers: cbor.NilContainerAsEmpty}.EncMode() // The options are constant.

func encode(v any) []byte {
	data, err := canonical.Marshal(v)
	if err != nil {
		panic(err) // This package's types hold only numbers, bytes and text.
	}
	return data
}

// Bytes returns the ring for [ParseRing], or nil for a nil one. They are as secret as the actor, and nobody may change them.
func (r *Ring) Bytes() []byte {
	if r == nil {
		return nil
	}
	return r.encoded
}

// ParseRing undoes [Ring.Bytes].
func ParseRing(data []byte) (r *Ring, _ error) {
	if len(data) > 0 {
		r = &Ring{encoded: data}
		if err := cbor.Unmarshal(data, &r.keys); err != nil {
			return nil, fmt.Errorf("an actor's keys: %w", err)
		}
	}
	return r, nil
}

// MarshalText implements [encoding.TextMarshaler].
func (r *Ring) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, r.encoded), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (r *Ring) UnmarshalText(text []byte) (err error) {
	if r.encoded, err = base64.StdEncoding.AppendDecode(nil, text); err != nil {
		return err
	}
	return cbor.Unmarshal(r.encoded, &r.keys)
}

// Fingerprint identifies the ring, and is no secret. That of nil is empty.
func (r *Ring) Fingerprint() string {
	if r == nil {
		return ""
	}
	sum := sha256.Sum256(r.encoded)
	return base64.RawURLEncoding.EncodeToString(sum[:18])
}

// String keeps the keys out of messages.
func (r *Ring) String() string { return "ring " + r.Fingerprint() }

// Cipher returns that of the object with a name, or [ErrNoKey].
func (r *Ring) Cipher(object string) (*Cipher, error) {
	if r != nil {
		series, number := splitName(object)
		if format.KeyOwnerOf(object) == r.keys.Actor {
			return r.Own(object), nil
		}
		for _, n := range r.keys.Inherited[series] {
			if n.First <= number && number <= n.last() {
				return n.leaf(number).cipher(), nil
			}
		}
	}
	return nil, fmt.Errorf("%s: %w", object, ErrNoKey)
}

// Own is [Ring.Cipher] for an object of the ring's own actor. It returns nil for a nil ring.
func (r *Ring) Own(object string) *Cipher {
	if r == nil {
		return nil
	}
	series, number := splitName(object)
	slot := &r.recent[number%uint64(len(r.recent))]
	known := slot.Load()
	if known == nil || known.object != object {
		known = &namedCipher{object, rootOf(r.keys.Own, series).leaf(number).cipher()}
		slot.Store(known)
	}
	return known.cipher
}

// Wrapped is an actor's keys as its head has them. The zero value is that of an actor which is not encrypted.
type Wrapped struct {
	// By is the [Key.ID] of the key that Secrets is encrypted with.
	By      string `json:"by"`
	Secrets string `json:"secrets"`
	// Fingerprint is that of its ring.
	Fingerprint string `json:"fingerprint"`
	// Late says that the actor is older than its keys. An instance from before them carries on without.
	Late bool `json:"late,omitempty"`
}

// Admits reports whether a writer that has r may add generations to the actor.
func (w Wrapped) Admits(r *Ring) bool { return r == nil && w.Late || r.Fingerprint() == w.Fingerprint }

// A Source is a [Cluster] or a [Cache]. It answers at once.
type Source interface {
	// Ring returns that of an actor whose head has w, which is not zero. If it lacks a key for that, it returns [ErrNoKey].
	Ring(actor string, w Wrapped) (*Ring, error)
}
