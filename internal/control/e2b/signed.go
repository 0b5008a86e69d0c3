package e2b

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

const (
	// maxSearched bounds the actors among which a signed URL that names no sandbox is sought.
	maxSearched = 1000
	// maxSigners bounds the signatures that are checked at once. Each reads the tokens, in turn with every revocation.
	maxSigners = 4
)

var errBadSignature = unauthenticated("invalid signature")

// signatureOf returns what tells whether a request is signed with an access token.
func signatureOf(r *http.Request) (func(accessToken string) bool, error) {
	r.Header.Del("Authorization") // Only the user in the query is signed.
	query, operation, until := r.URL.Query(), "read", ""
	if r.Method == http.MethodPost {
		operation = "write"
	}
	signed := strings.Join([]string{query.Get("path"), operation, query.Get("username"), ""}, ":")
	// A colon could stand for a part of the path. No path is so long, and this one is hashed again for each guess.
	if strings.Contains(query.Get("username"), ":") || len(r.URL.RawQuery) > 16<<10 {
		return nil, errBadSignature
	}
	if query.Has("signature_expiration") {
		until = ":" + query.Get("signature_expiration")
		if seconds, err := strconv.ParseInt(until[1:], 10, 64); err != nil || seconds < time.Now().Unix() {
			return nil, unauthenticated("signature is already expired")
		}
	}
	return func(accessToken string) bool {
		sum := sha256.Sum256([]byte(signed + accessToken + until))
		return same(query.Get("signature"), "v1_"+base64.RawStdEncoding.EncodeToString(sum[:]))
	}, nil
}

// signer returns who has signed a URL for a sandbox.
func (s *Server) signer(r *http.Request, id address.SandboxID) (grant, error) {
	box, err := s.findAnywhere(r.Context(), id)
	if err == nil {
		err = s.signers.Acquire(r.Context(), 1)
	}
	if err != nil {
		return grant{}, err
	}
	defer s.signers.Release(1)
	return s.guess(r, box.owner(), map[string][]string{box.owner(): {box.id()}})
}

// search is [Server.signer] for a URL that names no sandbox, as the packages make them under E2B_SANDBOX_URL.
// Anyone can cause one, so they take turns.
func (s *Server) search(r *http.Request) (grant, error) {
	if err := s.searches.Acquire(r.Context(), 1); err != nil {
		return grant{}, err
	}
	defer s.searches.Release(1)
	byTenant, count := map[string][]string{}, 0
	for a, err := range s.stet.ListAfter(r.Context(), "", maxSearched+1) {
		if count++; err != nil {
			return grant{}, err
		} else if count > maxSearched {
			return grant{}, unsupported("signed URLs in a cluster of this size, unless its gateway has a domain and HTTPS")
		}
		box := sandbox{actor: a}
		byTenant[box.owner()] = append(byTenant[box.owner()], box.id())
	}
	return s.guess(r, "", byTenant)
}

// owner returns the tenant of a sandbox that a controller has found.
func (b sandbox) owner() string { return cmp.Or(spec.Tenant(b.actor.Name), spec.DefaultTenant) }

// guess tries each token of one tenant, or of all for "", with its tenant's sandboxes, as a signature does not say whose it is.
func (s *Server) guess(r *http.Request, only string, byTenant map[string][]string) (grant, error) {
	signedWith, err := signatureOf(r)
	if err != nil {
		return grant{}, err
	}
	tokens, err := s.stet.Tokens(r.Context(), only)
	if err != nil {
		return grant{}, err
	}
	for _, token := range tokens {
		for _, id := range byTenant[token.Tenant] {
			if signedWith(tenant{s, token.Id}.accessToken(id)) {
				return grant{token.Id, id}, nil
			}
		}
	}
	return grant{}, errBadSignature
}
