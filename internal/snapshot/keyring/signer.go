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

// SigningKey returns the key with which the cluster signs its exports. With none in use it is a random one, which nobody trusts.
func (c *Cluster) SigningKey() ed25519.PrivateKey {
	if k := c.inUse.Load(); k != nil {
		return k.signingKey()
	}
	return NewKey(0).signingKey()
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
