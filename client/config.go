package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"unicode"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Config says how to reach a cluster: with a Token and the CA, or with an Identity.
type Config struct {
	// Controllers are host:port addresses.
	Controllers []string
	// Token is the secret of a tenant's token, and CA the cluster's authority in PEM.
	Token string
	CA    []byte
	// Identity is the PEM text in a bundle of role admin or, for Metrics alone, monitor.
	Identity []byte
}

// ErrNoEnv means that the environment holds no token.
var ErrNoEnv = errors.New("STET_API_KEY is not set: set the variables that 'stet token create' prints")

// FromEnv reads the token in STET_API_KEY, the controllers' URLs in STET_API_URL, with commas
// between them, and the authority in the file that STET_CA names.
func FromEnv() (c Config, err error) {
	if c.Token = os.Getenv("STET_API_KEY"); c.Token == "" {
		return c, ErrNoEnv
	}
	for url := range strings.SplitSeq(os.Getenv("STET_API_URL"), ",") {
		address, secure := strings.CutPrefix(strings.TrimRight(strings.TrimSpace(url), "/"), "https://")
		if _, _, err := net.SplitHostPort(address); err != nil || !secure {
			return c, fmt.Errorf("invalid URL %.80q in STET_API_URL: write https://HOST:PORT", url)
		}
		c.Controllers = append(c.Controllers, address)
	}
	if c.CA, err = os.ReadFile(os.Getenv("STET_CA")); err != nil {
		return c, fmt.Errorf("STET_CA must name the cluster's ca.pem: %w", err)
	}
	return c, nil
}

// A transport sends requests to the controllers, with the token if there is one.
type transport struct {
	*rpc.Controllers
	token string
	ids   *knownIDs
}

func (t transport) Do(r *http.Request) (*http.Response, error) {
	if t.token != "" {
		r.Header.Set("Authorization", "Bearer "+t.token)
	}
	if b, ok := r.Context().Value(bindingKey{}).(*binding); ok {
		return t.doBound(r, b)
	}
	return t.Controllers.Do(r)
}

// anonymous trusts an authority, and has no certificate to show.
type anonymous struct{ roots *x509.CertPool }

func (a anonymous) ClientTLS(peer pki.Role) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: a.roots, ServerName: peer.ServerName()}
}

func (c Config) transport() (t transport, err error) {
	if len(c.Identity) > 0 && (c.Token != "" || len(c.CA) > 0) {
		return t, errors.New("an identity has its own rights and authority: give it, or else a token and the CA")
	}
	var credentials rpc.Credentials
	t.ids = &knownIDs{}
	if t.token = strings.TrimSpace(c.Token); t.token == "" {
		credentials, err = pki.Parse(c.Identity)
	} else if strings.ContainsFunc(t.token, unicode.IsControl) { // No request could carry it.
		err = errors.New("the key holds a line break or control character: give only the key that 'stet token create' printed")
	} else if roots := x509.NewCertPool(); roots.AppendCertsFromPEM(c.CA) {
		credentials = anonymous{roots}
	} else {
		err = errors.New("the authority holds no certificate: give the cluster's ca.pem")
	}
	if err == nil {
		t.Controllers, err = rpc.NewControllers(credentials, c.Controllers)
	}
	return t, err
}
