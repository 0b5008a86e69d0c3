package join

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/config"
)

// renewals is how often a certificate is renewed within its lifetime. So most of that is left when the issuers fail.
const renewals = 12

// A Member is a node that gets its bundle from an issuer.
type Member struct {
	Role pki.Role
	// Given has the issuers, and either a group's identity or the files of a service account.
	Given config.File
	// Dir keeps the bundle, so that a restart waits for no issuer, and a group's worker keeps its name.
	Dir string

	identity *pki.Identity
	// kept says that Join took the bundle of an earlier process.
	kept bool
}

func (m *Member) file() string { return filepath.Join(m.Dir, "joined", string(m.Role)+".yaml") }

// Join returns the node's bundle. Unless it has kept one that is still valid, it waits for an issuer, and tells waiting why.
func (m *Member) Join(ctx context.Context, waiting func(error)) (config.File, error) {
	if err := m.Given.CheckIssuers(); err != nil {
		return config.File{}, err
	}
	bundle, err := config.Load(m.file())
	if err == nil {
		m.identity, err = pki.Parse([]byte(bundle.Identity))
	}
	if err == nil {
		err = m.checkOwn(bundle)
	}
	if m.kept = err == nil; !m.kept {
		if !errors.Is(err, fs.ErrNotExist) {
			waiting(fmt.Errorf("the last bundle is of no use: %w", err))
		}
		if bundle, err = m.first(ctx, waiting); err != nil {
			return bundle, err
		}
	}
	if m.Role == pki.Worker {
		bundle.Renewable = m.identity.Renewable()
	}
	private, err := filepath.Abs(filepath.Dir(m.file()))
	bundle.Hide = append(bundle.Hide, private)
	return bundle, err
}

func (m *Member) first(ctx context.Context, waiting func(error)) (bundle config.File, _ error) {
	var told time.Time
	err := retry.Do(ctx, 200*time.Millisecond, 3*time.Second, func() (err error) {
		bundle, m.identity, err = m.ask(ctx, nil)
		if errors.Is(err, ErrRefused) || errors.Is(err, pki.ErrRevoked) {
			return retry.Stop(err)
		} else if err != nil && time.Since(told) > 30*time.Second {
			told = time.Now()
			waiting(err)
		}
		return err
	})
	if err != nil {
		return bundle, fmt.Errorf("join: %w", err)
	}
	if err := m.checkOwn(bundle); err != nil {
		return bundle, fmt.Errorf("%w: reach the issuers without a balancer or NAT, or set advertise", err)
	}
	return bundle, m.keep(bundle)
}

// checkOwn refuses a group's bundle that is another cluster's or another machine's, as in a disk's image. A pod's bundle ends with the pod.
func (m *Member) checkOwn(bundle config.File) error {
	if m.Given.IssuerToken != "" {
		return nil
	}
	if !strings.Contains(m.Given.Identity, string(m.identity.AuthorityPEM())) {
		return errors.New("the bundle is of another cluster than the token")
	}
	if m.Given.Advertise != "" {
		return nil
	}
	host, _, _ := net.SplitHostPort(bundle.Advertise) // The issuer has joined the two.
	l, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return fmt.Errorf("the bundle is for %s, which is not an address of this machine", host)
	}
	return l.Close()
}

func (m *Member) keep(bundle config.File) error {
	if err := config.WritePrivate(m.file(), bundle.Encode()); err != nil {
		return fmt.Errorf("keep the node's bundle: %w: set STET_DIR to a lasting directory", err)
	}
	return nil
}

// KeepRenewed renews a worker's certificate until ctx ends. It returns earlier only with [pki.ErrRevoked], if the bundle that Join
// has found was revoked. The next process then joins anew.
func (m *Member) KeepRenewed(ctx context.Context) error {
	if m.Role != pki.Worker {
		<-ctx.Done()
		return nil
	}
	rest := time.Until(m.identity.Expires()) / renewals
	if m.kept {
		rest = 0
	}
	for unconfirmed := m.kept; timers.Sleep(ctx, rest) == nil; {
		err := m.renew(ctx)
		rest = max(time.Until(m.identity.Expires())/renewals, time.Second)
		switch {
		case err == nil:
			unconfirmed = false
		case unconfirmed && errors.Is(err, pki.ErrRevoked):
			return errors.Join(fmt.Errorf("%w; the next start joins under a new name", err), os.Remove(m.file()))
		case ctx.Err() == nil:
			slog.Warn("cannot renew the worker's certificate", "expires", m.identity.Expires(), "error", err)
			rest = min(rest, time.Minute)
		}
	}
	return nil
}

func (m *Member) renew(ctx context.Context) error {
	bundle, next, err := m.ask(ctx, m.identity)
	if err == nil {
		err = m.identity.Renew(next)
	}
	if err != nil {
		return err
	}
	return m.keep(bundle)
}

// ask tries each issuer until one gives a verdict. Current is nil for a node that has no certificate.
func (m *Member) ask(ctx context.Context, current *pki.Identity) (bundle config.File, id *pki.Identity, _ error) {
	conf, token, err := m.proof(current)
	if err != nil {
		return bundle, nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	client := &http.Client{Timeout: answerTime + 5*time.Second, Transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: 5 * time.Second}).DialContext, TLSClientConfig: conf, DisableKeepAlives: true,
	}}
	for _, i := range rand.Perm(len(m.Given.Issuers)) {
		bundle, err = post(ctx, client, m.Given.Issuers[i], token)
		if err == nil || errors.As(err, new(verdict)) {
			break
		}
	}
	if err != nil {
		return bundle, nil, err
	}
	if id, err = pki.Parse([]byte(bundle.Identity)); err == nil && id.Role != m.Role {
		err = fmt.Errorf("%w: the token is good for a %s, and not for a %s", ErrRefused, id.Role, m.Role)
	}
	return bundle, id, err
}

// proof returns what to show an issuer. Kubernetes replaces the token's file, so that is read each time.
func (m *Member) proof(current *pki.Identity) (_ *tls.Config, token string, _ error) {
	if m.Given.IssuerToken != "" {
		secret, tokenErr := os.ReadFile(m.Given.IssuerToken)
		authority, err := os.ReadFile(m.Given.IssuerCA)
		roots := x509.NewCertPool()
		if err == nil && !roots.AppendCertsFromPEM(authority) {
			err = fmt.Errorf("issuer-ca: %s holds no certificate", m.Given.IssuerCA)
		}
		conf := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: pki.Issuer.ServerName()}
		return conf, strings.TrimSpace(string(secret)), errors.Join(tokenErr, err)
	}
	if current != nil {
		return current.ClientTLS(pki.Issuer), "", nil
	}
	group, err := pki.Parse([]byte(m.Given.Identity))
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		err = fmt.Errorf("the group's token expired at %s: make another with 'stet issue group'", invalid.Cert.NotAfter.Format(time.RFC3339))
	}
	if err != nil {
		return nil, "", err
	}
	return group.ClientTLS(pki.Issuer), "", nil
}

// A verdict is an issuer's refusal, in its own words.
type verdict struct {
	kind error
	text string
}

func (v verdict) Error() string { return v.text }
func (v verdict) Unwrap() error { return v.kind }

func post(ctx context.Context, client *http.Client, issuer, token string) (config.File, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+issuer+bundlePath, nil)
	if err != nil {
		return config.File{}, err
	}
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	res, err := client.Do(req)
	if err != nil {
		return config.File{}, err
	}
	defer res.Body.Close()
	if res.StatusCode == http.StatusOK {
		return config.Parse("the issuer's bundle", res.Body)
	}
	body, _ := io.ReadAll(io.LimitReader(res.Body, 4096)) // The status says enough.
	text := fmt.Sprintf("issuer %s: %s", issuer, bytes.TrimSpace(body))
	switch res.StatusCode {
	case http.StatusGone:
		return config.File{}, verdict{pki.ErrRevoked, text}
	case http.StatusForbidden:
		return config.File{}, verdict{ErrRefused, text}
	}
	return config.File{}, errors.New(text)
}
