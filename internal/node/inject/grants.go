package inject

import (
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// askTime bounds a call of the leader, which answers a watch within a second.
	askTime = 3 * time.Second
	// rideOut is for how long grants are used after the leader was last heard. Nobody can change a secret without a leader,
	// so this only bounds how long a node that is cut off from the leader alone goes on with an old one.
	rideOut = 15 * time.Minute
	// keepUnused is how long a grant outlasts its last use.
	keepUnused = time.Hour
)

// A grant is what to add to one actor's requests. It is never changed.
type grant struct {
	tenant    string
	authority *x509.Certificate
	key       crypto.PrivateKey
	headers   []*v1.GrantedHeader
}

func parseGrant(m *v1.Grant) (g *grant, err error) {
	if g = (&grant{tenant: m.Tenant}); len(m.Key) == 0 {
		return g, nil
	}
	if g.authority, err = x509.ParseCertificate(m.Certificate); err == nil {
		g.key, err = x509.ParsePKCS8PrivateKey(m.Key)
	}
	g.headers = m.Headers
	return g, err
}

// headersFor returns those of the narrowest host that covers a name.
func (g *grant) headersFor(name string) (found []*v1.GrantedHeader) {
	best := ""
	for _, h := range g.headers {
		if !spec.Covers([]string{h.Host}, name) {
			continue
		}
		if best != name && (h.Host == name || len(h.Host) > len(best)) {
			best, found = h.Host, nil
		}
		if h.Host == best {
			found = append(found, h)
		}
	}
	return found
}

// An entry is what the node knows of one actor. The lock of its grants guards all but fetching.
type entry struct {
	fetching chan struct{}
	grant    *grant
	// worker was last found to have the actor.
	worker string
	// doubts counts the news that the grant may have changed, and lastChange is the last of those which said that it has.
	// The grant was asked for after settled of them.
	doubts, lastChange, settled int
	used                        time.Time
	// askAfter spares requests the wait for a leader that has just failed to answer.
	askAfter time.Time
}

// A grantCache keeps actors' grants, in memory alone, until the leader says that they have changed. Goroutines may share it.
type grantCache struct {
	ctx    context.Context
	leader stetv1connect.GrantServiceClient
	// failed is called when a controller has not answered.
	failed   func()
	watching sync.Once

	mu      sync.Mutex
	entries map[string]*entry
	heard   time.Time
}

var errNoLeader = errors.New("the egress node cannot reach the controllers, and so has no secrets to add: try again")

// get returns an actor's grant. It fails unless worker is empty or has the actor.
// While no leader answers it returns the last one, unless that is known to have changed.
func (c *grantCache) get(ctx context.Context, id, worker string) (*grant, error) {
	c.watching.Do(func() { go c.watch() })
	c.mu.Lock()
	e := c.entries[id]
	if e == nil {
		e = &entry{fetching: make(chan struct{}, 1)}
		c.entries[id] = e
	}
	e.used = time.Now()
	c.mu.Unlock()
	select {
	case e.fetching <- struct{}{}:
		defer func() { <-e.fetching }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}

	c.mu.Lock()
	doubts, last := e.doubts, c.usableLocked(e, worker)
	enough := last != nil && (doubts == e.settled || time.Now().Before(e.askAfter))
	c.mu.Unlock()
	if enough {
		return last, nil
	}
	g, err := c.fetch(id, worker, last == nil && worker == "") // A connect is repeated by the actor.

	c.mu.Lock()
	defer c.mu.Unlock()
	switch code := connect.CodeOf(err); {
	case err == nil:
		if e.grant, e.settled, c.heard = g, doubts, time.Now(); worker != "" {
			e.worker = worker
		}
		return g, nil
	case code == connect.CodeNotFound:
		e.grant = nil
		return nil, err
	case code == connect.CodePermissionDenied:
		return nil, err
	}
	if e.askAfter, last = time.Now().Add(askTime), c.usableLocked(e, worker); last == nil {
		return nil, fmt.Errorf("%w (%v)", errNoLeader, connect.CodeOf(err))
	}
	return last, nil
}

func (c *grantCache) usableLocked(e *entry, worker string) *grant {
	if e.lastChange > e.settled || time.Since(c.heard) > rideOut || worker != "" && worker != e.worker {
		return nil
	}
	return e.grant
}

// fetch asks once or, if it must insist, for as long as a change of leader takes.
func (c *grantCache) fetch(id, worker string, insist bool) (*grant, error) {
	for began := time.Now(); ; {
		ctx, cancel := context.WithTimeout(c.ctx, askTime)
		res, err := c.leader.GetGrant(ctx, connect.NewRequest(&v1.GetGrantRequest{ActorId: id, Worker: worker}))
		if cancel(); err == nil {
			return parseGrant(res.Msg)
		} else if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodePermissionDenied {
			return nil, err
		}
		if c.failed(); !insist || time.Since(began) > 2*askTime || timers.Sleep(c.ctx, 100*time.Millisecond) != nil {
			return nil, err
		}
	}
}

// watch returns when the node stops.
func (c *grantCache) watch() {
	req := &v1.WatchGrantsRequest{}
	for pause, swept := time.Duration(0), time.Now(); timers.Sleep(c.ctx, pause) == nil; {
		ctx, cancel := context.WithTimeout(c.ctx, askTime)
		res, err := c.leader.WatchGrants(ctx, connect.NewRequest(req))
		if cancel(); err != nil {
			c.failed()
			pause = 200 * time.Millisecond
			continue
		}
		c.apply(res.Msg)
		if pause, req = 0, (&v1.WatchGrantsRequest{Series: res.Msg.Series, Count: res.Msg.Count}); time.Since(swept) > time.Minute {
			c.sweep()
			swept = time.Now()
		}
	}
}

func (c *grantCache) apply(news *v1.WatchGrantsResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heard = time.Now()
	doubt := func(e *entry, changed bool) {
		if e.doubts++; changed {
			e.lastChange = e.doubts
		}
	}
	for _, id := range news.ActorIds {
		if e := c.entries[id]; e != nil {
			doubt(e, true)
		}
	}
	if !news.Gap && len(news.Tenants) == 0 {
		return
	}
	for _, e := range c.entries {
		// The tenant of a first fetch that is under way is not known yet.
		if changed := e.grant != nil && slices.Contains(news.Tenants, e.grant.tenant); changed || news.Gap || e.grant == nil {
			doubt(e, changed)
		}
	}
}

func (c *grantCache) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, e := range c.entries {
		if time.Since(e.used) > keepUnused {
			delete(c.entries, id)
		}
	}
}
