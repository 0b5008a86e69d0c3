package front

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
)

// A crowdRig serves calls whose tenant is their query. /flood writes until that fails. /chatty answers all the time once
// it has read its body, and /deaf also before, but leaves the end unread. Any other path reads its body and waits.
type crowdRig struct {
	*crowd
	t      *testing.T
	server *httptest.Server
	// cut counts the calls that have ended for their weight.
	cut atomic.Int64
}

func newCrowdRig(t *testing.T, calls, heavy int, http2 bool) *crowdRig {
	c := &crowdRig{crowd: newCrowd(calls, heavy, 1<<30), t: t}
	c.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.serve(w, r, r.URL.RawQuery, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.(http.Flusher).Flush()
			for piece, err := make([]byte, 64<<10), error(nil); r.URL.Path == "/flood" && err == nil; {
				_, err = w.Write(piece)
			}
			if r.URL.Path == "/deaf" {
				_, _ = w.Write([]byte{0})
				_, _ = io.CopyN(io.Discard, r.Body, heavyInput+1)
			} else {
				_, _ = io.Copy(io.Discard, r.Body)
			}
			for (r.URL.Path == "/chatty" || r.URL.Path == "/deaf") && timers.Sleep(r.Context(), 20*time.Millisecond) == nil {
				_, _ = w.Write([]byte{0})
			}
			if <-r.Context().Done(); context.Cause(r.Context()) == errTooHeavy { //nolint:errorlint // It is not wrapped.
				c.cut.Add(1)
			}
		}))
	}))
	c.server.EnableHTTP2, c.server.Config.ConnContext = http2, request.NoteConnection
	c.server.StartTLS()
	t.Cleanup(c.server.Close)
	return c
}

// call returns the status of a call, whose answer stays unread until the test ends.
func (c *crowdRig) call(target string, body io.Reader) int {
	req, _ := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.server.URL+target, body)
	res, err := c.server.Client().Do(req)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { res.Body.Close() })
	return res.StatusCode
}

func (c *crowdRig) await(calls, heavy int, cut int64) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); c.calls.Used() != calls || c.heavy.Used() != heavy || c.cut.Load() != cut; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			c.t.Fatalf("%d calls, %d heavy and %d cut off, want %d, %d and %d", c.calls.Used(), c.heavy.Used(), c.cut.Load(), calls, heavy, cut)
		}
	}
}

func TestATenantHasOnlyItsShareOfUnreadStreams(t *testing.T) {
	t.Parallel()
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrowdRig(t, 100, 4, http2)
			c.call("/idle?greedy", nil)
			for range 5 {
				c.call("/flood?greedy", nil)
			}
			c.await(3, 2, 3)
			c.call("/flood?other", nil)
			c.await(4, 3, 3)
		})
	}
}

func TestATenantHasOnlyItsShareOfUploads(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"idle", "chatty", "deaf"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			c := newCrowdRig(t, 100, 4, true)
			for range 3 {
				c.call("/"+path+"?greedy", bytes.NewReader(make([]byte, 2*heavyInput)))
			}
			c.await(2, 2, 1)
		})
	}
}

func TestATenantHasOnlyItsShareOfCalls(t *testing.T) {
	t.Parallel()
	c := newCrowdRig(t, 4, 4, true)
	for i, want := range []int{http.StatusOK, http.StatusOK, http.StatusTooManyRequests} {
		if got := c.call("/idle?greedy", nil); got != want {
			t.Errorf("call %d got %d, want %d", i, got, want)
		}
	}
	if got := c.call("/idle?other", nil); got != http.StatusOK {
		t.Errorf("another tenant got %d", got)
	}
}

// A deafConn reads nothing more once it has had a bulky answer.
type deafConn struct {
	net.Conn
	ctx   context.Context
	heard int
}

func (d *deafConn) Read(p []byte) (int, error) {
	if d.heard > 100<<10 {
		<-d.ctx.Done()
	}
	n, err := d.Conn.Read(p)
	d.heard += n
	return n, err
}

func TestAStreamIsCutOffThoughItsConnectionTakesNothing(t *testing.T) {
	t.Parallel()
	c := newCrowdRig(t, 100, 0, true)
	transport := c.server.Client().Transport.(*http.Transport)
	transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 29, MaxReceiveBufferPerConnection: 1 << 30}
	transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return &deafConn{Conn: conn, ctx: t.Context()}, err
	}
	c.call("/flood?greedy", nil)
	c.await(0, 0, 1)
}

func TestALargeControllerTakesAStreamToEachOfATenantsActors(t *testing.T) {
	for memory, want := range map[int]int{1 << 30: 16384, 4 << 30: 16384, 40 << 30: 163840} {
		c, got := crowdFor(memory), 0
		for got <= want && c.calls.Try("only") != nil {
			got++
		}
		if got != want {
			t.Errorf("with %d GiB a tenant gets %d calls, want %d", memory>>30, got, want)
		}
	}
}
