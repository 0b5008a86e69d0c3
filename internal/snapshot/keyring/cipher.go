package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// ErrNoKey means that the key to something is not at hand. It is no damage: the right key opens it.
var ErrNoKey = errors.New("it is encrypted with a key that this node does not have")

// A secret is a key for AES-256, or what such keys are derived from.
type secret [32]byte

func newSecret() (s secret) {
	rand.Read(s[:])
	return s
}

// derive returns a secret that tells nothing of s, nor of those for other purposes.
func (s secret) derive(purpose string) secret {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte(purpose))
	return secret(mac.Sum(nil))
}

const nonceSize = 12

// A Cipher is AES-256-GCM for one object. Its nonces are random, so there is no state that a crash or a copy could take back.
// Goroutines may share it.
type Cipher struct{ aead cipher.AEAD }

func (s secret) cipher() *Cipher {
	block, _ := aes.NewCipher(s[:]) // The sizes are constant, so neither can fail.
	aead, _ := cipher.NewGCM(block)
	return &Cipher{aead}
}

// Encrypt appends to dst a nonce, plain encrypted, and a tag: [format.CipherOverhead] more bytes than plain, which must lie elsewhere.
func (c *Cipher) Encrypt(dst, plain []byte) []byte {
	dst = append(dst, make([]byte, nonceSize)...)
	nonce := dst[len(dst)-nonceSize:]
	rand.Read(nonce)
	return c.aead.Seal(dst, nonce, plain, nil)
}

// Decrypt undoes [Cipher.Encrypt]. It appends to dst or, if that is nil, overwrites stored. Any error is a [format.ErrCorrupt].
func (c *Cipher) Decrypt(dst, stored []byte) ([]byte, error) {
	if len(stored) >= format.CipherOverhead {
		if dst == nil {
			dst = stored[nonceSize:nonceSize]
		}
		if plain, err := c.aead.Open(dst, stored[:nonceSize], stored[nonceSize:], nil); err == nil {
			return plain, nil
		}
	}
	return nil, fmt.Errorf("%w: encrypted bytes have been altered", format.ErrCorrupt)
}
