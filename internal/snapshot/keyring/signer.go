package keyring

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"
)

func (k Key) signingKey() ed25519.PrivateKey {
	seed := k.secret.derive("signer")
	return ed25519.NewKeyFromSeed(seed[:])
}

func (k Key) signer() string { return hex.EncodeToString(k.signingKey().Public().(ed25519.PublicKey)) }

// SigningKey returns the key with which the cluster signs its exports. It reports false if no key is in use.
func (c *Cluster) SigningKey() (ed25519.PrivateKey, bool) {
	if k := c.inUse.Load(); k != nil {
		return k.signingKey(), true
	}
	return nil, false
}

// NewSigner returns a random key for exports, and its signer.
func NewSigner() (ed25519.PrivateKey, string) {
	k := NewKey(0)
	return k.signingKey(), k.signer()
}

// Signer returns the public half of [Cluster.SigningKey] in hexadecimal, or "" if no key is in use.
func (c *Cluster) Signer() string {
	if k := c.inUse.Load(); k != nil {
		return k.signer()
	}
	return ""
}

// HasSigned reports whether any of its keys has that signer.
func (c *Cluster) HasSigned(signer string) bool {
	return slices.ContainsFunc(c.keys, func(k Key) bool { return k.signer() == signer })
}
