package rpc

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

type countingListener struct {
	net.Listener
	accepted atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.accepted.Add(1)
	return conn, err
}

// holding starts a controller that tells of each request, and answers none.
func holding(t *testing.T, id *pki.Identity, arrived chan<- struct{}) *countingListener {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &countingListener{Listener: plain}
	go func() {
		_ = Serve(t.Context(), l, id.ServerTLS(pki.Worker), http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			arrived <- struct{}{}
			<-r.Context().Done()
		}))
	}()
	return l
}

func ask(ctx context.Context, url string, do func(*http.Request) (*http.Response, error)) {
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if res, err := do(req); err == nil {
		res.Body.Close()
	}
}

func TestRotatingAmongSlowControllersDialsEachOnce(t *testing.T) {
	issue, arrived := pkitest.Issuer(t), make(chan struct{})
	var listeners []*countingListener
	var addresses []string
	for range 3 {
		l := holding(t, issue(pki.Controller, "c"), arrived)
		listeners, addresses = append(listeners, l), append(addresses, l.Addr().String())
	}
	c, err := NewControllers(issue(pki.Worker, "w"), addresses)
	if err != nil {
		t.Fatal(err)
	}
	for range 60 {
		go ask(t.Context(), ControllersURL, c.Do)
		<-arrived
		c.Rotate()
	}
	for _, l := range listeners {
		if n := l.accepted.Load(); n != 1 {
			t.Errorf("%s took %d connections", l.Addr(), n)
		}
	}
}

func TestACrowdSharesADialAndOutgrowsOneConnection(t *testing.T) {
	const crowd = 1500
	issue, arrived := pkitest.Issuer(t), make(chan struct{})
	l, pool := holding(t, issue(pki.Controller, "c"), arrived), NewPool(issue(pki.Worker, "w"), pki.Controller)
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	for range crowd {
		wg.Go(func() { ask(ctx, "https://"+l.Addr().String(), pool.RoundTrip) })
	}
	for range crowd {
		<-arrived
	}
	// A connection takes only 100 requests until the server has said that it allows more.
	if n := l.accepted.Load(); n < 2 || n > crowd/100 {
		t.Errorf("%d requests took %d connections", crowd, n)
	}
}
