// Package token keeps the tokens with which tenants call the API.
//
// All are in one object in the store, so they outlast the controllers' disks.
// The object holds the hashes of secrets, never a secret.
package token

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

const (
	// Key is that of the object.
	Key = "access/tokens"
	// Max bounds the tokens of a cluster.
	Max = 10_000
	// maxSecrets bounds the repetitions of one Create.
	maxSecrets = 16
	// keepRevoked is how long a revoked token keeps a late repetition of its Create from reviving it.
	keepRevoked = 24 * time.Hour
)

var (
	// ErrUnknown means that no valid token has that secret or ID.
	ErrUnknown = errors.New("no such token")
	// ErrRefused means that the token cannot be created.
	ErrRefused = errors.New("cannot create the token")
)

// A Token lets its holder act for a tenant.
type Token struct {
	ID      string    `json:"id"`
	Tenant  string    `json:"tenant"`
	Note    string    `json:"note,omitempty"`
	Created time.Time `json:"created"`
	Revoked time.Time `json:"revoked,omitzero"`
	// Hashes has one entry for each secret that was handed out.
	Hashes []string `json:"hashes,omitempty"`
}

func hash(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// A Ring is the cluster's tokens. It sees the changes of another Ring only at
// its first use, and at each Create, List and Revoke. Goroutines may share it.
type Ring struct {
	store blob.Store
	// turn is held from a read of the object until tenants matches it.
	turn   chan struct{}
	byHash atomic.Pointer[map[string]Token]
	valid  atomic.Pointer[[]Token]
}

// NewRing returns the tokens in store, without reading them.
func NewRing(store blob.Store) *Ring { return &Ring{store: store, turn: make(chan struct{}, 1)} }

// Find returns the token with a secret, or [ErrUnknown].
func (r *Ring) Find(ctx context.Context, secret string) (Token, error) {
	if err := r.load(ctx); err != nil {
		return Token{}, err
	}
	if t, ok := (*r.byHash.Load())[hash(secret)]; ok {
		return t, nil
	}
	return Token{}, ErrUnknown
}

// Get returns the valid token with an ID, or [ErrUnknown].
func (r *Ring) Get(ctx context.Context, id string) (Token, error) {
	if err := r.load(ctx); err != nil {
		return Token{}, err
	}
	for _, t := range *r.valid.Load() {
		if t.ID == id {
			return t, nil
		}
	}
	return Token{}, ErrUnknown
}

// load reads the tokens at the first use.
func (r *Ring) load(ctx context.Context) (err error) {
	if r.byHash.Load() == nil || r.valid.Load() == nil {
		_, err = r.List(ctx)
	}
	return err
}

// List returns the tokens that are valid, oldest first.
func (r *Ring) List(ctx context.Context) ([]Token, error) {
	tokens, err := r.update(ctx, nil)
	return slices.DeleteFunc(tokens, revoked), err
}

func revoked(t Token) bool { return !t.Revoked.IsZero() }

// Known returns the tokens that were valid at the last read or change, if there has been one. They must not be modified.
func (r *Ring) Known() ([]Token, bool) {
	if valid := r.valid.Load(); valid != nil {
		return *valid, true
	}
	return nil, false
}

// RevokeOthers ends every token whose ID is not listed, and returns those.
func (r *Ring) RevokeOthers(ctx context.Context, ids []string) (ended []Token, _ error) {
	_, err := r.update(ctx, func(tokens []Token) ([]Token, error) {
		for i, t := range tokens {
			if !revoked(t) && !slices.Contains(ids, t.ID) {
				tokens[i].Revoked, tokens[i].Hashes = time.Now(), nil
				ended = append(ended, tokens[i])
			}
		}
		return tokens, nil
	})
	return ended, err
}

// Create adds a token and returns it with its secret. A repetition with the same
// ID cannot know the first secret, so it gives the same token a further one.
func (r *Ring) Create(ctx context.Context, t Token) (_ Token, secret string, _ error) {
	secret = "stet_" + rand.Text() + rand.Text()[:14]
	_, err := r.update(ctx, func(tokens []Token) ([]Token, error) {
		i := slices.IndexFunc(tokens, func(o Token) bool { return o.ID == t.ID })
		switch {
		case i < 0 && len(tokens) >= Max:
			return nil, fmt.Errorf("%w: there are %d, counting those revoked in the last day", ErrRefused, Max)
		case i < 0:
			i, tokens = len(tokens), append(tokens, t)
		case !tokens[i].Revoked.IsZero() || len(tokens[i].Hashes) >= maxSecrets:
			return nil, fmt.Errorf("%w: its request id is used up; send a new one", ErrRefused)
		}
		t = tokens[i]
		tokens[i].Hashes = append(tokens[i].Hashes, hash(secret))
		return tokens, nil
	})
	return t, secret, err
}

// Revoke ends a token, or returns [ErrUnknown]. It is safe to repeat.
func (r *Ring) Revoke(ctx context.Context, id string) error {
	_, err := r.update(ctx, func(tokens []Token) ([]Token, error) {
		i := slices.IndexFunc(tokens, func(t Token) bool { return t.ID == id })
		if i < 0 {
			return nil, ErrUnknown
		}
		tokens[i].Revoked, tokens[i].Hashes = time.Now(), nil
		return tokens, nil
	})
	return err
}

// update reads the tokens and, unless change is nil, swaps in what it makes of them.
func (r *Ring) update(ctx context.Context, change func([]Token) ([]Token, error)) ([]Token, error) {
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var tokens []Token
	for {
		var etag string
		var err error
		if tokens, etag, err = r.read(ctx); err != nil {
			return nil, fmt.Errorf("read tokens: %w", err)
		}
		r.note(tokens) // Also if the change fails.
		if change == nil {
			return tokens, nil
		}
		tokens = slices.DeleteFunc(tokens, func(t Token) bool { return !t.Revoked.IsZero() && time.Since(t.Revoked) > keepRevoked })
		if tokens, err = change(tokens); err != nil {
			return nil, err
		}
		if err = r.write(ctx, tokens, etag); err == nil {
			r.note(tokens)
			return tokens, nil
		} else if !errors.Is(err, blob.ErrPrecondition) {
			return nil, fmt.Errorf("write tokens: %w", err)
		}
	}
}

// note takes the tokens as they are stored.
func (r *Ring) note(tokens []Token) {
	byHash := map[string]Token{}
	for _, t := range tokens {
		for _, h := range t.Hashes {
			byHash[h] = t
		}
	}
	r.byHash.Store(&byHash)
	r.valid.Store(new(slices.DeleteFunc(slices.Clone(tokens), revoked)))
}

func (r *Ring) read(ctx context.Context) (tokens []Token, etag string, _ error) {
	err := blob.Retry(ctx, 0, func(ctx context.Context) error {
		data, tag, err := r.store.Get(ctx, Key)
		if etag = tag; err != nil {
			return err
		}
		return json.Unmarshal(data, &tokens)
	})
	if errors.Is(err, blob.ErrNotFound) {
		return nil, "", nil
	}
	return tokens, etag, err
}

func (r *Ring) write(ctx context.Context, tokens []Token, etag string) error {
	data, err := json.Marshal(tokens)
	if err != nil {
		return err
	}
	return blob.Retry(ctx, len(data), func(ctx context.Context) error {
		_, err := r.store.Put(ctx, Key, data, blob.Condition{Absent: etag == "", ETag: etag})
		return err
	})
}
