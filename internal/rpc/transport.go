package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/pki"
)

const (
	dialTimeout = 3 * time.Second
	// dialStagger is how long one controller has to answer before the next is tried too.
	dialStagger = 100 * time.Millisecond
)

// NewTransport returns an HTTP/2 transport to servers of one role.
func NewTransport(id *pki.Identity, peer pki.Role) *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     id.ClientTLS(peer),
		TLSHandshakeTimeout: dialTimeout,
		ForceAttemptHTTP2:   true,
		DisableCompression:  true,
		IdleConnTimeout:     time.Minute,
		HTTP2:               pings(),
	}
}

// ControllersURL is the base URL of calls made through [Controllers].
const ControllersURL = "https://controllers"

// Controllers sends requests to whichever controller answers. Goroutines may share it.
type Controllers struct {
	id        *pki.Identity
	addresses []string

	mu        sync.Mutex
	first     int // The controller to dial first.
	transport *http.Transport
}

// NewControllers returns a client of the controllers at the host:port addresses.
func NewControllers(id *pki.Identity, addresses []string) (*Controllers, error) {
	if id == nil {
		return nil, errors.New("no identity: give a certificate of the cluster")
	}
	if len(addresses) == 0 {
		return nil, errors.New("no controllers: give the address of at least one")
	}
	c := &Controllers{id: id, addresses: addresses}
	c.transport = c.newTransport()
	return c, nil
}

func (c *Controllers) newTransport() *http.Transport {
	t := NewTransport(c.id, pki.Controller)
	t.DialTLSContext = c.dial
	return t
}

// Do sends one request, once.
func (c *Controllers) Do(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	t := c.transport
	c.mu.Unlock()
	return t.RoundTrip(r)
}

// Rotate makes later requests prefer the next controller. Those under way go on.
func (c *Controllers) Rotate() {
	c.mu.Lock()
	old := c.transport
	c.first, c.transport = c.first+1, c.newTransport()
	c.mu.Unlock()
	old.CloseIdleConnections()
}

// Close drops the connections that are not in use.
func (c *Controllers) Close() { c.Rotate() }

// dial races the controllers, so that a hung one costs only dialStagger.
func (c *Controllers) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: c.id.ClientTLS(pki.Controller)}
	dialer.Config.NextProtos = []string{"h2"}
	c.mu.Lock()
	first := c.first
	c.mu.Unlock()

	type result struct {
		index int
		conn  net.Conn
		err   error
	}
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	var errs []error
	for started := 0; len(errs) < len(c.addresses); {
		if started < len(c.addresses) {
			index := (first + started) % len(c.addresses)
			started++
			go func() {
				conn, err := dialer.DialContext(ctx, "tcp", c.addresses[index])
				select {
				case results <- result{index, conn, err}:
				case <-over:
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case r := <-results:
			if r.err == nil {
				c.mu.Lock()
				c.first = r.index
				c.mu.Unlock()
				return r.conn, nil
			}
			errs = append(errs, r.err)
		case <-time.After(dialStagger):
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
