// Package pki issues and checks the certificates of a cluster.
//
// A cluster has one authority. Every certificate names a role and a node, and
// serves for both ends of a connection. Peers are recognised by role, not by
// address, so a node may change its address or sit behind a forwarded port.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"time"
)

// A Role is what the holder of a certificate may act as.
type Role string

// The roles of a cluster. Admin is a user of the API, and Monitor one who
// reads only metrics; the others are nodes.
const (
	Admin      Role = "admin"
	Monitor    Role = "monitor"
	Controller Role = "controller"
	Worker     Role = "worker"
	Store      Role = "store"
	Gateway    Role = "gateway"
	Egress     Role = "egress"
)

// Roles lists every role.
var Roles = []Role{Admin, Monitor, Controller, Worker, Store, Gateway, Egress}

// IsNode reports whether holders of the role are nodes, and not users.
func (r Role) IsNode() bool { return r != Admin && r != Monitor && slices.Contains(Roles, r) }

// ServerName returns the DNS name that the certificates of this role, and no
// others, are valid for.
func (r Role) ServerName() string { return string(r) + "." + roleDomain }

const (
	roleDomain = "stet"
	// anyNode is a name in every node's certificate, for a tool that talks to all roles.
	anyNode  = "node." + roleDomain
	lifetime = 10 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
)

var (
	nodePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.-]{0,62}$`)
	hostPattern = regexp.MustCompile(`^[a-zA-Z0-9_-]+(\.[a-zA-Z0-9_-]+)*$`)
	rolePattern = regexp.MustCompile(`(?i)\.` + roleDomain + `$`)
)

// CheckNode checks the name of a node or user.
func CheckNode(name string) error {
	if !nodePattern.MatchString(name) {
		return fmt.Errorf("invalid node name %.80q: use 1 to 63 letters, digits, '_', '.' or '-', starting with a letter or digit", name)
	}
	return nil
}

// An Authority signs a cluster's certificates. Goroutines may share it.
type Authority struct {
	cert *x509.Certificate
	key  any
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	cert, key, err := sign(&x509.Certificate{
		NotBefore:             time.Now().Add(-backdate),
		Subject:               pkix.Name{CommonName: "Stet cluster " + rand.Text()[:8]},
		NotAfter:              time.Now().Add(lifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, nil)
	if err != nil {
		return nil, fmt.Errorf("create authority: %w", err)
	}
	return &Authority{cert: cert, key: key}, nil
}

// ParseAuthority reads what Authority.PEM wrote.
func ParseAuthority(data []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("parse authority: %w", err)
	}
	if !pair.Leaf.IsCA {
		return nil, errors.New("parse authority: the certificate is a node's, not the authority's")
	}
	return &Authority{cert: pair.Leaf, key: pair.PrivateKey}, nil
}

// PEM returns the authority's certificate and its secret key.
func (a *Authority) PEM() []byte { return append(certPEM(a.cert.Raw), keyPEM(a.key)...) }

// CertPEM returns the authority's certificate alone, which is no secret.
func (a *Authority) CertPEM() []byte { return certPEM(a.cert.Raw) }

// Expires returns the end of the authority's own certificate.
func (a *Authority) Expires() time.Time { return a.cert.NotAfter }

// Issue creates the identity of one node or user. Stet itself needs no hosts:
// they are the names and addresses by which other tools, such as curl, will
// know the node.
func (a *Authority) Issue(role Role, node string, hosts ...string) (*Identity, error) {
	if !slices.Contains(Roles, role) {
		return nil, fmt.Errorf("unknown role %.80q: use one of %v", role, Roles)
	}
	return a.IssueUntil(role, node, time.Now().Add(lifetime), hosts...)
}

// IssueUntil is [Authority.Issue] for any role, and for a certificate that expires at until.
func (a *Authority) IssueUntil(role Role, node string, until time.Time, hosts ...string) (*Identity, error) {
	return a.IssueAsOf(role, node, time.Now(), until, hosts...)
}

// IssueAsOf is [Authority.IssueUntil] for a certificate that a [RevocationList] takes to have been issued at that time.
func (a *Authority) IssueAsOf(role Role, node string, issued, until time.Time, hosts ...string) (*Identity, error) {
	if err := CheckNode(node); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node, OrganizationalUnit: []string{string(role)}},
		NotBefore:   issued.Add(-backdate),
		NotAfter:    until,
		DNSNames:    []string{role.ServerName()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if role.IsNode() {
		template.DNSNames = append(template.DNSNames, anyNode)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if hostPattern.MatchString(host) && !rolePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return nil, fmt.Errorf("invalid host %.80q: use an IP address, or a DNS name outside .%s", host, roleDomain)
		}
	}
	cert, key, err := sign(template, a)
	if err != nil {
		return nil, fmt.Errorf("issue certificate: %w", err)
	}
	return Parse(slices.Concat(certPEM(cert.Raw), certPEM(a.cert.Raw), keyPEM(key)))
}

// sign makes a key and its certificate; a nil issuer signs it with itself.
func sign(template *x509.Certificate, issuer *Authority) (*x509.Certificate, any, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &Authority{cert: template, key: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.cert, key.Public(), issuer.key)
	if err != nil {
		return nil, nil, err
	}
	cert, err := x509.ParseCertificate(der)
	return cert, key, err
}

func certPEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func keyPEM(key any) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // every key here came from crypto/ecdsa or crypto/tls
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}
