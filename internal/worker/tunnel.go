package worker

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stet-run/stet/internal/tunnel"
)

// maxQuiet bounds how long a move waits for the requests that are under way.
const maxQuiet = 250 * time.Millisecond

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
}

// quiet makes gateways hold new requests, and gives the others a moment to finish.
func (t *traffic) quiet() {
	t.phase.Store(closing)
	defer t.phase.Store(cutting)
	for deadline, writes := time.Now().Add(maxQuiet), int64(0); time.Now().Before(deadline); {
		now := t.writes.Load()
		if now == writes && t.unanswered.Load() == 0 {
			return
		}
		writes = now
		time.Sleep(2 * tunnel.Fresh)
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
	var unanswered atomic.Int64
	defer func() { r.unanswered.Add(-unanswered.Load()) }()
	tunnel.Join(r.ctx, gateway, actor, func(toActor bool, n int) bool {
		if n == 0 {
			return r.live() && r.Err() == nil && r.phase.Load() != cutting
		}
		var now int64
		if toActor {
			now = 1
		}
		r.unanswered.Add(now - unanswered.Swap(now))
		r.writes.Add(1)
		return r.live()
	})
}
