// Package join lets a node get its own bundle, and keeps a worker's certificate renewed.
//
// An [Issuer] holds the cluster's authority. A [Member] shows it one of three proofs: the token of a Kubernetes service account,
// the token of an autoscaling group, or the certificate that is to be renewed. The proof decides the node's role and name. The member does not.
package join

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/monitor"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/cli/config"
)

const (
	bundlePath = "/bundle"
	// DefaultLifetime lets a worker outlast a weekend without any issuer.
	DefaultLifetime = 72 * time.Hour
	// MinLifetime is the least that an operator may choose.
	MinLifetime = time.Minute
	// answerTime bounds one request.
	answerTime = 15 * time.Second
)

// ErrRefused means that a proof will not do, however often it is shown.
var ErrRefused = errors.New("refused")

// A Holder is the node that a proof stands for.
type Holder struct {
	Role pki.Role
	Name string
	// Hosts are those that its certificate is valid for. Other nodes reach it at the first.
	Hosts []string
	// Zone is empty if it is not known.
	Zone string
}

// An Issuer gives bundles to the nodes that prove who they are.
type Issuer struct {
	Cluster *config.Cluster
	// Lifetime is that of a worker's certificate. The other roles get lasting ones, so that the store needs no issuer to go on serving.
	Lifetime time.Duration
	// Review, if not nil, returns the holder of a bearer token, or an error that may wrap [ErrRefused]. No other proof counts then.
	Review func(ctx context.Context, token string) (Holder, error)

	identity    *pki.Identity
	controllers *rpc.Controllers
}

// CheckLifetime refuses a time that leaves no room for a renewal.
func CheckLifetime(lifetime time.Duration) error {
	if lifetime < MinLifetime {
		return fmt.Errorf("a certificate cannot last %v: give at least %v", lifetime, MinLifetime)
	}
	return nil
}

// Serve answers on l until ctx ends.
func (s *Issuer) Serve(ctx context.Context, l net.Listener) (err error) {
	authority := s.Cluster.Authority()
	if s.identity, err = authority.IssueUntil(pki.Issuer, string(pki.Issuer), authority.Expires()); err != nil {
		return err
	}
	if s.controllers, err = rpc.NewControllers(s.identity, s.Cluster.Shared.Controllers); err != nil {
		return err
	}
	defer s.controllers.Drop()
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+bundlePath, s.serveBundle)
	mux.HandleFunc("GET "+monitor.LivePath, func(http.ResponseWriter, *http.Request) {})
	return rpc.Serve(ctx, l, s.identity.PublicTLS(), mux)
}

func (s *Issuer) serveBundle(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), answerTime)
	defer cancel()
	holder, bundle, err := s.answer(ctx, r)
	if err != nil {
		status := http.StatusServiceUnavailable
		if errors.Is(err, pki.ErrRevoked) {
			status = http.StatusGone
		} else if errors.Is(err, ErrRefused) {
			status = http.StatusForbidden
		}
		slog.Warn("a node got no bundle", "from", r.RemoteAddr, "error", err)
		http.Error(w, err.Error(), status)
		return
	}
	slog.Info("issued a bundle", "role", holder.Role, "node", holder.Name, "from", r.RemoteAddr)
	_, _ = w.Write(bundle.Encode()) // The node asks again.
}

func (s *Issuer) answer(ctx context.Context, r *http.Request) (Holder, config.File, error) {
	holder, err := s.identify(ctx, r)
	if err != nil {
		return holder, config.File{}, err
	}
	bundle, err := s.issue(holder, r.TLS)
	if err != nil {
		return holder, bundle, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	bundle.Zone = cmp.Or(holder.Zone, bundle.Zone)
	return holder, bundle, nil
}

func (s *Issuer) identify(ctx context.Context, r *http.Request) (Holder, error) {
	if s.Review != nil {
		token, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		if !ok {
			return Holder{}, fmt.Errorf("%w: this issuer takes only the tokens of its release's pods", ErrRefused)
		}
		return s.Review(ctx, token)
	}
	role, name := pki.Peer(r.TLS)
	if role != pki.Group && role != pki.Worker {
		return Holder{}, fmt.Errorf("%w: give a worker the token from 'stet issue group'", ErrRefused)
	}
	if expiry := r.TLS.VerifiedChains[0][0].NotAfter; time.Now().After(expiry) { // A connection can outlast it.
		return Holder{}, fmt.Errorf("%w: the certificate of %s %s expired at %s", ErrRefused, role, name, expiry.Format(time.RFC3339))
	}
	ask := rpc.AskRevocations
	if role == pki.Group { // The group's revocation would not end the new worker.
		ask = rpc.AskStoredRevocations
	}
	revoked, err := ask(ctx, s.controllers)
	if err != nil {
		s.controllers.Rotate()
		return Holder{}, fmt.Errorf("learn what is revoked: %w", err)
	}
	s.identity.Revoke(revoked)
	if err := s.identity.CheckPeer(r.TLS); err != nil {
		return Holder{}, err
	}
	if role == pki.Group {
		name += "-" + strings.ToLower(rand.Text()[:nameSuffix])
	}
	host, _, err := net.SplitHostPort(r.RemoteAddr)
	return Holder{Role: pki.Worker, Name: name, Hosts: []string{host}}, err
}

// issue dates a worker's bundle like the certificate that has proved its holder, if one has. A revocation of the worker
// then ends it, however late this issuer hears of that, and whatever its clock says.
func (s *Issuer) issue(h Holder, proof *tls.ConnectionState) (config.File, error) {
	if h.Role != pki.Worker {
		return s.Cluster.Issue(h.Role, h.Name, h.Hosts...)
	}
	issued := time.Now()
	if s.Review == nil {
		issued = pki.PeerIssued(proof)
	}
	id, err := s.Cluster.Authority().IssueAsOf(h.Role, h.Name, issued, time.Now().Add(s.Lifetime), h.Hosts...)
	if err != nil {
		return config.File{}, err
	}
	return s.Cluster.Bundle(id, h.Hosts...)
}
