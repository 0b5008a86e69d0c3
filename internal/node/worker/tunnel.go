package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/relay"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// maxQuiet bounds how long a move waits for the tunnels that it would end.
const maxQuiet = 250 * time.Millisecond

// The phases of an instance's traffic.
const (
	open int32 = iota
	// closing takes no new requests.
	closing
	// cutting is the last cut. A call that fails now may have failed with the actor.
	cutting
)

// traffic is what a worker knows of an instance's users.
type traffic struct {
	phase atomic.Int32
	// users counts the calls that are open, and writes all calls and requests.
	users, writes atomic.Int64
	connections   *relay.Set
	// held says that nothing of it may be shown before it is saved.
	held bool
	// successor is the address of the worker that its last cut is for.
	successor string
}

// use keeps the actor from counting as idle until done is called.
func (t *traffic) use() (done func()) {
	t.users.Add(1)
	return func() {
		t.writes.Add(1)
		t.users.Add(-1)
	}
}

// inUse reports whether a call or a gateway's connection is open, or the actor's last bytes on another are on their way.
func (t *traffic) inUse() bool {
	return t.users.Load() > 0 || t.connections.Inbound() > 0 || t.connections.Owes()
}

// quiet makes gateways hold new requests. Unless the actor's connections go with it, they get a moment to finish.
func (t *traffic) quiet(carried bool) {
	t.phase.Store(closing)
	defer t.phase.Store(cutting)
	for began := time.Now(); time.Since(began) < maxQuiet; time.Sleep(tunnel.Fresh / 2) {
		if carried && t.connections.Portable() || t.connections.Inbound() == 0 {
			return
		}
	}
}

// Tenant implements relay.Actor.
func (r *running) Tenant() string { return spec.Tenant(r.Spec().Name) }

// Heard implements relay.Actor.
func (r *running) Heard() bool { return r.live() && r.Err() == nil }

// Moment implements relay.Actor.
func (r *running) Moment() uint64 { return uint64(r.Now()) }

// SaveMoment implements relay.Actor.
func (r *running) SaveMoment(ctx context.Context, moment uint64) error {
	return r.Save(ctx, actor.Moment(moment))
}

// tunnels joins gateways, and the workers that forward, to actors.
type tunnels struct{ *worker }

// admit returns the instance that a gateway asks for, or refuses the request.
func (w tunnels) admit(rw http.ResponseWriter, req *http.Request) *running {
	r := w.find(req.PathValue("id"))
	if !r.live() || r.phase.Load() != open || strconv.FormatUint(r.epoch, 10) != req.PathValue("epoch") {
		rw.WriteHeader(http.StatusServiceUnavailable)
		return nil
	}
	r.writes.Add(1) // A request is about to come.
	if in, ok := r.Instance.(cutter); ok {
		in.Called()
	}
	return r
}

// noteMove has gateways sent on to an instance's successor, for as long as a controller may be away.
func (w *worker) noteMove(r *running) {
	const remembered = time.Hour
	key := fmt.Sprint(r.ID(), "/", r.epoch)
	w.moves.Store(key, fmt.Sprint(r.epoch+1, " ", r.successor))
	time.AfterFunc(remembered, func() { w.moves.Delete(key) })
}

// inTransit reports whether an instance is here, and stands still for a move that will soon be decided.
func (w tunnels) inTransit(id, epoch string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := w.lives.built[id]
	return r != nil && strconv.FormatUint(r.epoch, 10) == epoch && (w.running[id] != r || r.phase.Load() != open)
}

// serveProbe answers as soon as a move is decided. A gateway that asked again and again would come later.
func (w tunnels) serveProbe(rw http.ResponseWriter, req *http.Request) {
	const longest, step = time.Second, 2 * time.Millisecond
	id, epoch := req.PathValue("id"), req.PathValue("epoch")
	for began := time.Now(); ; {
		waits := w.inTransit(id, epoch)
		if to, moved := w.moves.Load(id + "/" + epoch); moved {
			rw.Header().Set(tunnel.MovedHeader, to.(string))
			break
		}
		if !waits || time.Since(began) > longest || timers.Sleep(req.Context(), step) != nil {
			break
		}
	}
	if w.admit(rw, req) != nil {
		rw.WriteHeader(http.StatusNoContent)
	}
}

// serveOwner tells a gateway that hears no controller where an actor is.
func (w tunnels) serveOwner(rw http.ResponseWriter, req *http.Request) {
	ctx, cancel := context.WithTimeout(req.Context(), storeTimeout)
	defer cancel()
	head, err := w.repo.Heads.Get(ctx, req.PathValue("id"))
	var record lease.Record
	if err == nil && head.Owner.Node != "" {
		record, _, err = lease.Update(ctx, w.store, head.Owner.Node, lease.Check{}.Apply)
	}
	if err != nil || record.Address == "" {
		rw.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	rw.Header().Set(tunnel.MovedHeader, fmt.Sprint(head.Epoch, " ", record.Address))
}

func (w tunnels) serveTunnel(rw http.ResponseWriter, req *http.Request) {
	r := w.admit(rw, req)
	if r == nil {
		return
	}
	// Either a suspension for idleness sees this tunnel, or this tunnel sees that.
	defer r.use()()
	if w.admit(rw, req) == nil {
		return
	}
	port, stream := portNumber(req.PathValue("port")), req.Header.Get(tunnel.StreamHeader)
	if port == 0 || stream == "" {
		rw.WriteHeader(http.StatusForbidden)
		return
	}
	tunnel.Serve(rw, tunnel.Switching, func(accept tunnel.Accepter) error { return r.openStream(req.Context(), rw, port, stream, accept) })
}

// portNumber returns 0 for what is none. The gateway has checked that it is published.
func portNumber(text string) int {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return 0
	}
	return int(port)
}

func (r *running) openStream(ctx context.Context, rw http.ResponseWriter, port int, stream string, accept tunnel.Accepter) error {
	free := r.connections.Reserve()
	if free == nil {
		return tunnel.ErrCrowded
	}
	defer free()
	toActor, err := r.Dial(ctx, port)
	if err != nil {
		return err
	}
	return r.connections.Open(stream, toActor, tellOpened(rw), accept)
}

func tellOpened(rw http.ResponseWriter) func(tunnel.Instant) {
	return func(at tunnel.Instant) {
		text, _ := json.Marshal(at) // It has only plain fields.
		rw.Header().Set(tunnel.OpenedHeader, string(text))
	}
}

func (w tunnels) serveResume(rw http.ResponseWriter, req *http.Request) {
	r, stream := w.admit(rw, req), req.PathValue("stream")
	if r == nil {
		return
	}
	from := new(tunnel.Resumption)
	if json.Unmarshal([]byte(req.Header.Get(tunnel.ResumeHeader)), from) != nil {
		from = nil
	}
	tunnel.Serve(rw, tunnel.Switching, func(accept tunnel.Accepter) error {
		err := r.connections.Resume(stream, from, tellOpened(rw), accept)
		if errors.Is(err, relay.ErrReopen) {
			return r.openStream(req.Context(), rw, portNumber(from.Port), stream, accept)
		}
		return err
	})
}

func (w tunnels) serveHeld(rw http.ResponseWriter, req *http.Request) {
	var held tunnel.Held
	r := w.admit(rw, req)
	if r == nil || !tunnel.ReadPost(rw, req, &held) {
		return
	}
	lost := func(l heads.Loss) bool { return l.Epoch == r.epoch-1 }
	if r.connections.Held(held) != nil {
		rw.WriteHeader(http.StatusServiceUnavailable)
	} else if losses := r.losses.Load(); losses != nil && slices.ContainsFunc(*losses, lost) {
		rw.WriteHeader(http.StatusResetContent)
	}
}

func (w tunnels) serveForwarded(rw http.ResponseWriter, req *http.Request) {
	epoch, _ := strconv.ParseUint(req.PathValue("epoch"), 10, 64) // No stream is for epoch 0.
	tunnel.Serve(rw, tunnel.Switching, func(accept tunnel.Accepter) error {
		return w.relay.ResumeForwarded(req.PathValue("id"), epoch, req.PathValue("stream"), accept)
	})
}
