// Package inject ends an actor's TLS on an egress node, and sets the headers that its rules name.
//
//	actor ══ stream ══ socket ── loopback ── TLS, HTTP ── TLS ── server
//
// The relay takes the loopback socket for the far end, so such a connection outlives moves and failovers as any other does.
// A connection serves the one name in its ClientHello. That name chooses the rules, every request must ask for it, and the
// server's certificate must have it. So it does not matter which address the actor has connected to.
//
// Each connection of an actor has one to the server, and the two end together and in the same way. All else passes as it
// comes, so nothing is sent twice, and a session holds only a few buffers. See journal/secrets.md and journal/faithful-proxy.md.
package inject

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"sync"
	"time"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// Config describes the egress node.
type Config struct {
	Leader stetv1connect.GrantServiceClient
	// Rotate has the next call of Leader go to another controller.
	Rotate func()
	// Roots verify servers. Nil means the host's.
	Roots *x509.CertPool
}

// An Injector serves all such connections of one node. Goroutines may share it.
type Injector struct {
	ctx    context.Context
	grants *grantCache
	roots  *x509.CertPool
	// key is that of every certificate which actors are shown.
	key *ecdsa.PrivateKey

	pairing  sync.Mutex // Guards loopback, and is held from a connect to its accept.
	loopback *net.TCPListener
}

// New returns one that works until ctx ends. It calls nobody before its first connection.
func New(ctx context.Context, c Config) (*Injector, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	in := &Injector{ctx: ctx, roots: c.Roots, key: key, grants: &grantCache{ctx: ctx, leader: c.Leader, failed: c.Rotate, entries: map[string]*entry{}}}
	return in, err
}

// Admit fails unless a worker has the actor with an ID, and the node has that actor's grant.
func (in *Injector) Admit(ctx context.Context, id, worker string) error {
	_, err := in.grants.get(ctx, id, worker)
	return err
}

// Interpose takes over a far end of an admitted actor, which is the owner's name, and returns the link to use in its place.
// Unless that begins with a ClientHello for a host with rules, all is passed on as it is. Done is called at the end, unless Interpose fails.
func (in *Injector) Interpose(owner fair.Owner, far *net.TCPConn, done func()) (*Link, error) {
	outer, inner, err := in.pair()
	if err != nil {
		tunnel.Abort(far)
		return nil, err
	}
	link := &Link{Conn: outer, near: &wire{Socket: tunnel.NewSocket(inner)}, far: &wire{Socket: tunnel.NewSocket(far)}, settled: make(chan struct{})}
	_ = inner.SetReadBuffer(Held / 3) // The kernel doubles it, and then never enlarges it. It fails only for a socket that is closed.
	link.far.BoundUnsent(Held / 6)
	go func() {
		defer done()
		(&session{Injector: in, Link: link, owner: owner}).run()
	}()
	return link, nil
}

// pair returns the ends of a TCP connection. The relay needs TCP's counters.
func (in *Injector) pair() (outer, inner *net.TCPConn, err error) {
	in.pairing.Lock()
	defer in.pairing.Unlock()
	if in.loopback == nil {
		var config net.ListenConfig
		config.SetMultipathTCP(false)
		l, err := config.Listen(in.ctx, "tcp4", "127.0.0.1:0")
		if err != nil {
			return nil, nil, err
		}
		in.loopback = l.(*net.TCPListener)
		context.AfterFunc(in.ctx, func() { l.Close() })
	}
	deadline := time.Now().Add(askTime)
	dialed, err := (&net.Dialer{Deadline: deadline}).DialContext(in.ctx, "tcp4", in.loopback.Addr().String())
	if err != nil {
		return nil, nil, err
	}
	for err = in.loopback.SetDeadline(deadline); err == nil; {
		if inner, err = in.loopback.AcceptTCP(); err == nil && inner.RemoteAddr().String() == dialed.LocalAddr().String() {
			return dialed.(*net.TCPConn), inner, nil
		} else if err == nil { // Any program on this host can connect.
			tunnel.Abort(inner)
		}
	}
	dialed.Close()
	return nil, nil, err
}

// certificate returns one for a name. It is made for each connection, which takes less than the handshake.
func (in *Injector) certificate(g *grant, name string) (tls.Certificate, error) {
	const slack = 7 * 24 * time.Hour // For an actor's clock.
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		DNSNames: []string{name}, Subject: pkix.Name{Organization: []string{"Stet"}}, NotBefore: time.Now().Add(-slack), NotAfter: time.Now().Add(slack),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, BasicConstraintsValid: true,
	}, g.authority, in.key.Public(), g.key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: in.key}, err
}
