package config

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// MaxInvitation is the longest that a token may stay valid.
const MaxInvitation = 30 * 24 * time.Hour

// Invite returns a node's token: its bundle, encrypted, and a certificate that is good only for asking
// a controller for the key, and only for so long. After that the token alone opens nothing.
func (c *Cluster) Invite(bundle File, name string, valid time.Duration) (string, error) {
	if valid <= 0 || valid > MaxInvitation {
		return "", fmt.Errorf("a token cannot last %v: give a time of up to %v", valid, MaxInvitation)
	}
	secret := keyring.SharedSecret(c.Shared.S3SecretKey, c.Keys)
	if secret == "" {
		return "", errors.New("a token would never expire, as this cluster has neither S3 keys nor a key of its own: run 'stet key new', or issue a bundle")
	}
	id, err := c.authority.Invite(name, time.Now().Add(valid))
	if err != nil {
		return "", err
	}
	sealed := newSeal(id.JoinKey(secret)).Seal(nil, nil, bundle.Encode(), nil)
	return File{Controllers: c.Shared.Controllers, Identity: string(id.PEM()), Sealed: base64.StdEncoding.EncodeToString(sealed)}.Token(), nil
}

func newSeal(key [pki.JoinKeySize]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // Both fail only on a key of another size.
	seal, _ := cipher.NewGCMWithRandomNonce(block)
	return seal
}

// Redeem returns the bundle in a token from [Cluster.Invite], and any other file as it is. The first call
// on a machine waits for a controller, and tells waiting why. It keeps the key under dir for later ones.
func (f File) Redeem(ctx context.Context, dir string, waiting func(error)) (File, error) {
	if f.Sealed == "" {
		return f, nil
	}
	sealed, err := base64.StdEncoding.DecodeString(f.Sealed)
	if err != nil {
		return File{}, errToken
	}
	path, err := filepath.Abs(filepath.Join(dir, "token-keys", fmt.Sprintf("%.16x", sha256.Sum256(sealed))))
	if err != nil {
		return File{}, err
	}
	key, err := os.ReadFile(path)
	first := errors.Is(err, fs.ErrNotExist)
	if first {
		key, err = f.fetchKey(ctx, waiting)
	}
	if err != nil {
		return File{}, err
	}
	var text []byte
	if len(key) == pki.JoinKeySize {
		text, _ = newSeal([pki.JoinKeySize]byte(key)).Open(nil, nil, sealed, nil)
	}
	switch {
	case text == nil && first:
		return File{}, errors.New("the controllers have another s3-secret-key, or without one another oldest cluster key or release, than the token was made with: issue a new one")
	case text == nil:
		return File{}, fmt.Errorf("the token's key in %s is damaged: issue a new token", path)
	case first:
		if err := WritePrivate(path, key); err != nil {
			return File{}, fmt.Errorf("keep the token's key: %w: set STET_DIR to a lasting directory", err)
		}
	}
	bundle, err := Parse("the token", strings.NewReader(string(text)))
	bundle.Hide = append(bundle.Hide, filepath.Dir(path))
	return bundle, err
}

func (f File) fetchKey(ctx context.Context, waiting func(error)) (key []byte, _ error) {
	try := -1
	err := retry.Do(ctx, 300*time.Millisecond, 300*time.Millisecond, func() error {
		try++
		id, err := pki.Parse([]byte(f.Identity))
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
			err = fmt.Errorf("the token expired at %s, and this machine has not used it: make another with 'stet issue --token'",
				invalid.Cert.NotAfter.Format(time.RFC3339))
		}
		if err != nil {
			return retry.Stop(err)
		}
		controllers, err := rpc.NewControllers(id, f.Controllers)
		if err != nil {
			return retry.Stop(err)
		}
		defer controllers.Close()
		for range try % len(f.Controllers) {
			controllers.Rotate()
		}
		key, err = askForKey(ctx, controllers)
		if err != nil && try%100 == 0 {
			waiting(err)
		}
		return err
	})
	return key, err
}

func askForKey(ctx context.Context, controllers *rpc.Controllers) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+pki.Controller.ServerName()+pki.JoinPath, nil)
	if err != nil {
		return nil, err
	}
	resp, err := controllers.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("a controller answered %s", resp.Status)
	}
	return io.ReadAll(io.LimitReader(resp.Body, 1024))
}
