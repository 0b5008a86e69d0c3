package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
)

// An Identity is one holder's certificate and key, and the authority that it
// trusts. Goroutines may share it.
type Identity struct {
	Role Role
	Node string

	pair      tls.Certificate
	authority *x509.Certificate
	revoked   revocations
	// renewed is nil unless the identity is [Identity.Renewable]. It then holds the pair that is shown.
	renewed atomic.Pointer[tls.Certificate]
}

// Parse reads what Identity.PEM wrote. It ignores text around the PEM blocks.
func Parse(data []byte) (*Identity, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("parse identity: %w", err)
	}
	if len(pair.Certificate) != 2 {
		return nil, errors.New("parse identity: want the holder's certificate, then the authority's")
	}
	authority, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return nil, fmt.Errorf("parse identity: %w", err)
	}
	pair.Certificate = pair.Certificate[:1]
	id := &Identity{pair: pair, authority: authority}
	id.Role, id.Node = holder(pair.Leaf)
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: id.Pool(), DNSName: id.Role.ServerName()}); err != nil {
		return nil, fmt.Errorf("check identity: %w", err)
	}
	return id, nil
}

// Host returns a host that the certificate is valid for, and an address rather than a name. It is empty for a user's.
func (id *Identity) Host() string {
	if leaf := id.pair.Leaf; len(leaf.IPAddresses) > 0 {
		return leaf.IPAddresses[0].String()
	}
	for _, name := range id.pair.Leaf.DNSNames {
		if !rolePattern.MatchString(name) {
			return name
		}
	}
	return ""
}

// PEM returns the holder's certificate, the authority's, and the secret key.
func (id *Identity) PEM() []byte {
	return slices.Concat(certPEM(id.pair.Leaf.Raw), id.AuthorityPEM(), keyPEM(id.pair.PrivateKey))
}

// AuthorityPEM returns the authority's certificate, which is no secret.
func (id *Identity) AuthorityPEM() []byte { return certPEM(id.authority.Raw) }

// Pool returns a new pool that holds only the authority.
func (id *Identity) Pool() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(id.authority)
	return pool
}

// Files are the paths of an identity's parts.
type Files struct{ Cert, Key, Authority string }

// WriteFiles stores the identity as private files in dir, for libraries and
// tools that take paths.
func (id *Identity) WriteFiles(dir string) (Files, error) {
	f := Files{filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem"), filepath.Join(dir, "ca.pem")}
	return f, errors.Join(
		os.MkdirAll(dir, 0o700),
		os.WriteFile(f.Cert, certPEM(id.pair.Leaf.Raw), 0o600),
		os.WriteFile(f.Key, keyPEM(id.pair.PrivateKey), 0o600),
		os.WriteFile(f.Authority, id.AuthorityPEM(), 0o600),
	)
}

// ServerTLS returns a new configuration for a server that admits only clients
// of the allowed roles.
func (id *Identity) ServerTLS(allowed ...Role) *tls.Config {
	c := id.PublicTLS()
	c.ClientAuth = tls.RequireAndVerifyClientCert
	c.VerifyConnection = func(state tls.ConnectionState) error {
		if role, _ := Peer(&state); !slices.Contains(allowed, role) {
			return fmt.Errorf("role %q may not connect here", role)
		}
		return id.CheckPeer(&state)
	}
	return c
}

// PublicTLS returns a new configuration for a server that also admits clients
// without a certificate, and so must check their credentials itself, and call [Identity.CheckPeer].
func (id *Identity) PublicTLS() *tls.Config {
	return id.showIn(&tls.Config{MinVersion: tls.VersionTLS13, ClientCAs: id.Pool(), ClientAuth: tls.VerifyClientCertIfGiven})
}

// ClientTLS returns a new configuration for a client that talks only to
// servers of the given role, whatever their address.
func (id *Identity) ClientTLS(peer Role) *tls.Config {
	return id.showIn(&tls.Config{MinVersion: tls.VersionTLS13, RootCAs: id.Pool(), ServerName: peer.ServerName(), VerifyConnection: id.VerifyConnection})
}

// Peer returns who is at the other end of a connection, or empty strings if
// that end showed no valid certificate. State may be nil.
func Peer(state *tls.ConnectionState) (role Role, node string) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return "", ""
	}
	return holder(state.VerifiedChains[0][0])
}

func holder(cert *x509.Certificate) (Role, string) {
	if len(cert.Subject.OrganizationalUnit) != 1 {
		return "", ""
	}
	return Role(cert.Subject.OrganizationalUnit[0]), cert.Subject.CommonName
}
