package pki

import (
	"crypto/tls"
	"fmt"
	"time"
)

// These roles are not among [Roles]. An Issuer gives nodes their bundles, and a Group is good only for asking one for a new worker's.
const (
	Issuer Role = "issuer"
	Group  Role = "group"
)

// Renewable has each configuration that is made from now on show the certificate of the latest [Identity.Renew]. It returns id.
func (id *Identity) Renewable() *Identity {
	id.renewed.CompareAndSwap(nil, &id.pair)
	return id
}

// Renew makes later handshakes show the certificate of next, which must be the same holder's. Open connections go on.
func (id *Identity) Renew(next *Identity) error {
	if next.Role != id.Role || next.Node != id.Node || !next.authority.Equal(id.authority) {
		return fmt.Errorf("the certificate of %s %s from %q cannot succeed that of %s %s from %q",
			next.Role, next.Node, next.authority.Subject.CommonName, id.Role, id.Node, id.authority.Subject.CommonName)
	}
	id.renewed.Store(&next.pair)
	return nil
}

// Expires returns the end of the certificate that is shown now.
func (id *Identity) Expires() time.Time {
	if pair := id.renewed.Load(); pair != nil {
		return pair.Leaf.NotAfter
	}
	return id.pair.Leaf.NotAfter
}

func (id *Identity) showIn(c *tls.Config) *tls.Config {
	if id.renewed.Load() == nil {
		c.Certificates = []tls.Certificate{id.pair}
		return c
	}
	c.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.renewed.Load(), nil }
	c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.renewed.Load(), nil }
	return c
}
