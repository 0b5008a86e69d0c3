// Package peer carries calls and Raft's messages between store nodes, over mutual TLS, and
// knows which nodes answer.
//
// Each call names the store and the node that it is for, and shows the caller's stamp.
// So a wiped node is never taken for the one it replaces, and an old disk is turned away.
package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	fromHeader  = "Stet-From"
	levelHeader = "Stet-Level"
	fromFormat  = "%x %x %x %x %x %x"

	pingEvery   = 200 * time.Millisecond
	pingTimeout = time.Second
	// silence is how long a node may leave all calls unanswered and still count as alive.
	silence = 600 * time.Millisecond
	// A call waits for a processor about lagsPerCall times. That much of a silence is this node's own doing, up to mostExcused.
	lagsPerCall, mostExcused = 8, 4 * time.Second
	// steadyAfter is how long a node must have been alive to be given more work.
	steadyAfter = time.Second
)

// Config is what a [Mesh] needs.
type Config struct {
	Client *Client
	Store  uint64
	Node   roster.NodeID
	Run    uint64
	Stamp  func() uint64
	// Witness must be saved whenever that is wanted.
	Witness *Witness
	// Version returns the store's, which every caller must have.
	Version func() version.Version
	// Ping makes some call to a node.
	Ping func(context.Context, roster.NodeID)
	// Lag returns how long goroutines have had to wait for a processor of late.
	Lag func() time.Duration
	// Outdated is told when a peer has proof that this node's disk has gone back in time.
	Outdated func(witness roster.Member)
}

// A Mesh is one node's links to all others. Goroutines may share it.
type Mesh struct {
	cfg   Config
	began uint64
	ctx   context.Context
	stop  context.CancelFunc
	wg    sync.WaitGroup

	mu    sync.RWMutex
	links map[roster.NodeID]*link
	near  []roster.NodeID
}

// NewMesh returns a mesh without links, which works until ctx ends. The node must not have advanced its stamp in this run.
func NewMesh(ctx context.Context, cfg Config) *Mesh {
	m := &Mesh{cfg: cfg, began: cfg.Stamp(), links: map[roster.NodeID]*link{}}
	m.ctx, m.stop = context.WithCancel(ctx)
	m.wg.Go(m.pingInTurn)
	return m
}

// Close ends all links.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.wg.Wait()
}

// Connect makes the links match a list of members.
func (m *Mesh) Connect(members []roster.Member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	old := m.links
	m.links = map[roster.NodeID]*link{}
	for _, member := range members {
		if l := old[member.ID]; l != nil && l.to.Addr == member.Addr {
			m.links[member.ID] = l
			delete(old, member.ID)
		} else if member.ID != m.cfg.Node {
			m.links[member.ID] = m.open(member)
		}
	}
	for _, l := range old {
		l.stop()
	}
}

// Settle waits until every link has had the chance to say that this node's disk is old.
func (m *Mesh) Settle() {
	m.mu.RLock()
	links := slices.Collect(maps.Values(m.links))
	m.mu.RUnlock()
	for _, l := range links {
		<-l.tried
	}
}

func (m *Mesh) link(node roster.NodeID) *link {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.links[node]
}

// Silent returns for how long a node has owed an answer, less what this node's lag excuses. It is zero for this node.
func (m *Mesh) Silent(node roster.NodeID) time.Duration {
	if node == m.cfg.Node {
		return 0
	}
	l := m.link(node)
	if l == nil {
		return math.MaxInt64
	}
	return m.silent(l.state())
}

// Heard returns when a node last answered, or else became known.
func (m *Mesh) Heard(node roster.NodeID) time.Time {
	if l := m.link(node); l != nil {
		return l.state().heard
	}
	return time.Time{}
}

func (m *Mesh) excused() time.Duration { return min(lagsPerCall*m.cfg.Lag(), mostExcused) }

func (m *Mesh) silent(s liveness) time.Duration {
	if s.due.IsZero() {
		return 0
	}
	return max(time.Since(s.due)-m.excused(), 0)
}

func (m *Mesh) alive(s liveness) bool { return s.vouched() && m.silent(s) < silence }

// Alive reports whether a node has answered lately.
func (m *Mesh) Alive(node roster.NodeID) bool { return m.aliveFor(node, 0) }

// Steady reports whether a node has been alive for a while.
func (m *Mesh) Steady(node roster.NodeID) bool { return m.aliveFor(node, steadyAfter) }

func (m *Mesh) aliveFor(node roster.NodeID, d time.Duration) bool {
	l := m.link(node)
	if l == nil {
		return node == m.cfg.Node
	}
	s := l.state()
	return m.alive(s) && time.Since(s.since) >= d
}

// Watch returns a context that also ends when a node falls silent. A node that is silent
// already has as long again to answer.
func (m *Mesh) Watch(ctx context.Context, node roster.NodeID) (context.Context, context.CancelFunc) {
	return m.watch(ctx, node, silence)
}

func (m *Mesh) watch(ctx context.Context, node roster.NodeID, silence time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	wait := silence - m.Silent(node)
	if wait <= 0 {
		wait = silence
	}
	go func() {
		for wait > 0 && timers.Sleep(ctx, wait) == nil {
			if l := m.link(node); l != nil {
				l.expect()
			}
			wait = silence - m.Silent(node)
		}
		cancel()
	}()
	return ctx, cancel
}

// Open makes a call with a stream, which it does not keep, and returns the answer's stream.
func (m *Mesh) Open(ctx context.Context, node roster.NodeID, path string, args any, stream *io.SectionReader) (io.ReadCloser, error) {
	return m.begin(ctx, node, path, args, stream, m.alone)
}

// A carrier takes a call to a link's node.
type carrier func(*link, *http.Request) (*http.Response, error)

// alone gives a call a connection to itself.
func (m *Mesh) alone(_ *link, req *http.Request) (*http.Response, error) {
	return m.cfg.Client.roundTrip(req)
}

// shared uses a channel. A farewell comes after their end.
func (m *Mesh) shared(l *link, req *http.Request) (*http.Response, error) {
	if l.ctx.Err() != nil {
		return m.alone(l, req)
	} else if req.Context().Value(pingKey{}) != nil {
		return m.roundTrip(l, &l.pings, req)
	}
	return m.roundTrip(l, &l.calls, req)
}

func (m *Mesh) begin(ctx context.Context, node roster.NodeID, path string, args any, stream *io.SectionReader, carry carrier) (io.ReadCloser, error) {
	l := m.link(node)
	if l == nil {
		return nil, catalog.ErrUnavailable
	}
	req, err := newRequest(ctx, l.to.Addr, path, bytes.NewReader(frame(args)))
	if err != nil {
		return nil, err
	}
	if stream != nil {
		appendStream(req, stream)
	}
	return m.send(l, req, carry)
}

func (m *Mesh) send(l *link, req *http.Request, carry carrier) (io.ReadCloser, error) {
	req.Header.Set(fromHeader, fmt.Sprintf(fromFormat, m.cfg.Store, l.to.ID, m.cfg.Node, m.cfg.Run, m.began, m.cfg.Stamp()))
	req.Header.Set(levelHeader, strconv.Itoa(int(version.Current)))
	l.expect()
	resp, err := carry(l, req)
	if err != nil {
		return nil, fmt.Errorf("call %s: %w", l.to.Name, err)
	}
	switch resp.StatusCode {
	case http.StatusOK, http.StatusInternalServerError:
		m.answered(l)
	case http.StatusGone:
		m.cfg.Outdated(l.to)
	}
	if err := failure(resp); err != nil {
		resp.Body.Close()
		return nil, fmt.Errorf("call %s: %w", l.to.Name, err)
	}
	return resp.Body, nil
}

// Call is like [Mesh.Open], but decodes the answer into reply, unless that is nil.
func (m *Mesh) Call(ctx context.Context, node roster.NodeID, path string, args any, stream *io.SectionReader, reply any) error {
	carry := m.shared
	if stream != nil {
		carry = m.alone
	}
	body, err := m.begin(ctx, node, path, args, stream, carry)
	if err != nil {
		return err
	}
	defer body.Close()
	return decode(body, reply)
}

// A caller is what a call says about itself.
type caller struct {
	store    uint64
	to, node roster.NodeID
	began    uint64 // its stamp when its run began
	Sighting
}

func callerOf(r *http.Request) (c caller, err error) {
	_, err = fmt.Sscanf(r.Header.Get(fromHeader), fromFormat, &c.store, &c.to, &c.node, &c.Run, &c.began, &c.Stamp)
	return c, err
}

// FromMember reports whether a call was made by a member of some store.
func FromMember(r *http.Request) bool {
	_, err := callerOf(r)
	return err == nil
}

// Guard lets through the calls that are meant for this node and come from a sound disk.
func (m *Mesh) Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, err := callerOf(r)
		level, _ := strconv.ParseUint(r.Header.Get(levelHeader), 10, 32) // The first releases name none.
		switch {
		case err != nil || from.store != m.cfg.Store || from.to != m.cfg.Node:
			Refuse(w, "another node has this address", http.StatusMisdirectedRequest)
		case version.Version(level) < m.cfg.Version():
			Refuse(w, "the store has been upgraded: upgrade this node too", http.StatusUpgradeRequired)
		case !m.cfg.Witness.Vouch(from.node, from.began, from.Sighting):
			Refuse(w, "the caller's disk has gone back in time", http.StatusGone)
		default:
			if !m.Alive(from.node) {
				m.Hasten(from.node)
			}
			next.ServeHTTP(w, r)
		}
	})
}
