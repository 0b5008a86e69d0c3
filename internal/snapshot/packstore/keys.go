package packstore

import (
	"fmt"

	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// WithKeys returns a store whose heads get their rings from source.
func (ps *Store) WithKeys(source keyring.Source) *Store {
	with := *ps
	with.keys = source
	return &with
}

// Keys returns what [Store.WithKeys] was given, or a source that has none.
func (ps *Store) Keys() keyring.Source { return ps.keys }

// Cluster returns the keys of a controller's store. Any other has none.
func (ps *Store) Cluster() *keyring.Cluster {
	if c, ok := ps.keys.(*keyring.Cluster); ok {
		return c
	}
	return &keyring.Cluster{}
}

// WithRing returns a store for the objects of one actor, which is not encrypted if ring is nil.
// Without its ring a store still reads manifests, and copies and verifies packs.
func (ps *Store) WithRing(ring *keyring.Ring) *Store {
	with := *ps
	with.ring = ring
	return &with
}

// Ring returns what [Store.WithRing] was given.
func (ps *Store) Ring() *keyring.Ring { return ps.ring }

// A decrypter opens stretches of one pack.
type decrypter struct {
	ring   *keyring.Ring
	cipher *keyring.Cipher
}

// open returns the content of what ref names, given its stored bytes. It lies in dst or, if that is nil, in those.
func (d *decrypter) open(dst []byte, ref format.Ref, stored []byte) (content []byte, err error) {
	if err := ref.CheckKey(); err != nil || ref.KeyID == format.NoKey {
		return stored, err
	}
	if d.cipher == nil {
		if d.cipher, err = d.ring.Cipher(ref.Key); err != nil {
			return nil, err
		}
	}
	if content, err = d.cipher.Decrypt(dst, stored); err != nil {
		return nil, fmt.Errorf("%s at %d: %w", ref.Key, ref.Offset, err)
	}
	return content, nil
}

// encryptedMark begins an encrypted record that is an object of its own. No zstd frame begins so.
const encryptedMark = byte(format.ObjectKey)

// encryptObject encrypts such a record if it has an owner with keys. Host files are shared.
func (ps *Store) encryptObject(key string, record []byte) []byte {
	if format.KeyOwnerOf(key) == "" || ps.ring == nil {
		return record
	}
	return ps.ring.Own(key).Encrypt([]byte{encryptedMark}, record)
}

func (ps *Store) decryptObject(key string, stored []byte) ([]byte, error) {
	if len(stored) == 0 || stored[0] != encryptedMark {
		return stored, nil
	}
	return (&decrypter{ring: ps.ring}).open(nil, format.Ref{Key: key, KeyID: format.ObjectKey}, stored[1:])
}
