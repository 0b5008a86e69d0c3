package worker

import (
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

const (
	// maxQuiet bounds how long a move waits for the requests that are under way.
	maxQuiet = 250 * time.Millisecond
	// silence is how long open tunnels must carry nothing before that ends. A gateway
	// can be held up between its last good probe and the request that follows it.
	silence = 6 * tunnel.Fresh
)

// The phases of an instance's traffic.
const (
	open int32 = iota
	// closing takes no new requests.
	closing
	// cutting is the last cut. A connection that ends now may have ended with the actor.
	cutting
)

// traffic is what a worker knows of the tunnels to an instance.
type traffic struct {
	phase atomic.Int32
	// unanswered counts the tunnels whose last bytes went to the actor, and writes all writes.
	unanswered, writes atomic.Int64
	// users counts the tunnels and calls that are open.
	users atomic.Int64
}

// use keeps the actor from counting as idle until done is called.
func (t *traffic) use() (done func()) {
	t.users.Add(1)
	return func() {
		t.writes.Add(1)
		t.users.Add(-1)
	}
}

// quiet makes gateways hold new requests, and gives the others a moment to finish.
func (t *traffic) quiet() {
	t.phase.Store(closing)
	defer t.phase.Store(cutting)
	began := time.Now()
	for heard, writes := began, t.writes.Load(); t.users.Load() > 0 && time.Since(heard) < silence && time.Since(began) < maxQuiet; {
		time.Sleep(tunnel.Fresh / 2)
		if now := t.writes.Load(); now != writes || t.unanswered.Load() > 0 {
			heard, writes = time.Now(), now
		}
	}
}

// admit returns the instance that a gateway asks for, or refuses the request.
func (w *worker) admit(rw http.ResponseWriter, req *http.Request) *running {
	r := w.find(req.PathValue("id"))
	if !r.live() || r.phase.Load() != open || strconv.FormatUint(r.epoch, 10) != req.PathValue("epoch") {
		rw.WriteHeader(http.StatusServiceUnavailable)
		return nil
	}
	r.writes.Add(1) // A request is about to come.
	return r
}

func (w *worker) serveProbe(rw http.ResponseWriter, req *http.Request) {
	if w.admit(rw, req) != nil {
		rw.WriteHeader(http.StatusNoContent)
	}
}

func (w *worker) serveTunnel(rw http.ResponseWriter, req *http.Request) {
	r := w.admit(rw, req)
	if r == nil {
		return
	}
	// Either quiet sees this tunnel, or this tunnel sees quiet.
	defer r.use()()
	if w.admit(rw, req) == nil {
		return
	}
	port, err := strconv.Atoi(req.PathValue("port"))
	if err != nil || !slices.Contains(r.Spec().Ports, port) {
		rw.WriteHeader(http.StatusForbidden)
		return
	}
	actor, err := r.Dial(req.Context(), port)
	if err != nil {
		status := http.StatusServiceUnavailable
		if errors.Is(err, syscall.ECONNREFUSED) {
			status = http.StatusBadGateway
		}
		rw.WriteHeader(status)
		return
	}
	gateway, err := tunnel.Accept(rw, tunnel.Switching)
	if err != nil {
		tunnel.Abort(actor)
		return
	}
	conn := &actorConn{Conn: actor.(tunnel.Conn), running: r}
	defer conn.owe(0)
	if r.Spec().DurableReplies {
		joinDurably(gateway, conn)
	} else {
		tunnel.Join(r.ctx, gateway, conn)
	}
}

// An actorConn is a tunnel's connection to an actor. It passes nothing once the instance may not be heard.
type actorConn struct {
	tunnel.Conn
	running *running
	// owed is 1 while its last bytes went to the actor.
	owed atomic.Int64
}

func (c *actorConn) owe(n int64) {
	c.running.unanswered.Add(n - c.owed.Swap(n))
	c.running.writes.Add(1)
}

// mayEnd reports whether an end of the stream is the peer's own doing.
func (c *actorConn) mayEnd() bool {
	return c.running.live() && c.running.Err() == nil && c.running.phase.Load() != cutting
}

func (c *actorConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.owe(0)
	}
	if !c.running.live() || errors.Is(err, io.EOF) && !c.mayEnd() {
		return 0, errGone
	}
	return n, err
}

func (c *actorConn) Write(p []byte) (int, error) {
	if c.owe(1); !c.running.live() {
		return 0, errGone
	}
	return c.Conn.Write(p)
}

func (c *actorConn) CloseWrite() error {
	if !c.mayEnd() {
		return errGone
	}
	return c.Conn.CloseWrite()
}

// NetConn is for tunnel.Abort.
func (c *actorConn) NetConn() net.Conn { return c.Conn }
