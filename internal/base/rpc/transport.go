package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/base/pki"
)

const (
	dialTimeout = 3 * time.Second
	// dialStagger is how long one controller has to answer before the next is tried too.
	dialStagger = 100 * time.Millisecond
)

var errSlowHandshake = errors.New("TLS handshake timeout")

// Credentials are what a client shows and trusts. A [pki.Identity] is such.
type Credentials interface {
	// ClientTLS returns a new configuration for talking to servers of one role.
	ClientTLS(peer pki.Role) *tls.Config
}

// NewTransport returns an HTTP/2 transport to servers of one role. It leaves a server that is revoked.
func NewTransport(id Credentials, peer pki.Role) *http.Transport {
	t := &http.Transport{
		DialContext:        (&net.Dialer{Timeout: dialTimeout, Control: Thin}).DialContext,
		TLSClientConfig:    id.ClientTLS(peer),
		ForceAttemptHTTP2:  true,
		DisableCompression: true,
		IdleConnTimeout:    time.Minute,
		HTTP2:              pings(),
	}
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeoutCause(ctx, dialTimeout, errSlowHandshake)
		defer cancel()
		conn := tls.Client(raw, t.TLSClientConfig)
		if err := conn.HandshakeContext(ctx); err != nil {
			raw.Close()
			return nil, cmp.Or(context.Cause(ctx), err)
		}
		pki.Watch(conn, t.TLSClientConfig.VerifyConnection)
		return conn, nil
	}
	return t
}

// NewBulkTransport is like [NewTransport] for large bodies. It speaks HTTP/1, whose server copies them less, and so notices no silent peer.
func NewBulkTransport(id Credentials, peer pki.Role) *http.Transport {
	return &http.Transport{
		DialTLSContext:     cork.Dialer((&net.Dialer{Timeout: dialTimeout}).DialContext, id.ClientTLS(peer)),
		DisableCompression: true, MaxIdleConnsPerHost: 32, IdleConnTimeout: 10 * time.Second,
	}
}

// PassOn readies a caller's request to be sent to a node. An opaque part of its URL would be sent in place
// of the path, and HTTP/2 cannot carry an offer of another protocol, which a server is free to ignore.
func PassOn(r *http.Request) {
	r.URL.Opaque = ""
	r.Header.Del("Connection")
	r.Header.Del("Upgrade")
}

// ControllersURL is the base URL of calls made through [Controllers].
const ControllersURL = "https://controllers"

// Controllers sends requests to whichever controller answers, over one connection to each
// that it has tried. Goroutines may share it.
type Controllers struct {
	pool      *Pool
	addresses []string
	// first is the controller to try first. It starts at random, which spreads a fleet over them all.
	first atomic.Int64
}

// NewControllers returns a client of the controllers at the host:port addresses.
func NewControllers(id Credentials, addresses []string) (*Controllers, error) {
	if identity, ok := id.(*pki.Identity); ok && identity == nil {
		return nil, errors.New("no identity: give a certificate of the cluster")
	}
	if len(addresses) == 0 {
		return nil, errors.New("no controllers: give the address of at least one")
	}
	c := &Controllers{pool: NewPool(id, pki.Controller), addresses: addresses}
	c.first.Store(int64(rand.IntN(len(addresses))))
	return c, nil
}

// Do sends one request, once.
func (c *Controllers) Do(r *http.Request) (*http.Response, error) {
	conn, err := c.connect(r.Context())
	setWaited(r)
	setTokenID(r)
	return send(conn, err, r)
}

// Rotate makes later requests prefer another controller: the one that owes the
// fewest replies, and so not one that hangs. Those under way go on.
func (c *Controllers) Rotate() {
	first, fewest := int(c.first.Load()), math.MaxInt
	for i := 1; i < len(c.addresses); i++ {
		index := (first + i) % len(c.addresses)
		if busy := c.pool.busy(c.addresses[index]); busy < fewest {
			fewest = busy
			c.first.Store(int64(index))
		}
	}
}

// Close drops the connections that are not in use.
func (c *Controllers) Close() { c.pool.CloseIdleConnections() }

// Drop closes every connection, now and as soon as a dial under way makes one.
func (c *Controllers) Drop() { c.pool.drop() }

// connect races the controllers, so that one that takes no connection costs only dialStagger.
func (c *Controllers) connect(ctx context.Context) (*http.ClientConn, error) {
	first := int(c.first.Load())
	if conn, _ := c.pool.reserve(c.addresses[first]); conn != nil {
		return conn, nil
	}
	type result struct {
		index int
		conn  *http.ClientConn
		err   error
	}
	results := make(chan result)
	race, cancel := context.WithCancel(ctx)
	defer cancel()
	var errs []error
	for started := 0; len(errs) < len(c.addresses); {
		if started < len(c.addresses) {
			index := (first + started) % len(c.addresses)
			started++
			go func() {
				conn, err := c.pool.connect(race, c.addresses[index])
				select {
				case results <- result{index, conn, err}:
				case <-race.Done():
					if err == nil {
						conn.Release()
					}
				}
			}()
		}
		select {
		case r := <-results:
			if r.err == nil {
				c.first.Store(int64(r.index))
				return r.conn, nil
			}
			errs = append(errs, r.err)
		case <-time.After(dialStagger):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, &UnreachableError{errs}
}

// An UnreachableError says that no controller took a connection.
type UnreachableError struct {
	// Errs has one error for each controller.
	Errs []error
}

func (e *UnreachableError) Error() string {
	return "no controller answers (" + e.Errs[0].Error() + "): check that the cluster is up"
}
