package relay

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

const (
	// askEvery is how often an egress node that has failed is asked whether it is back, and namesFor how long names are not looked up again.
	askEvery, namesFor = time.Second, time.Second
	// askFor is how long that goes on. The next actor that draws the node then tries it.
	askFor = 10 * time.Minute
)

// An egressList is the egress nodes that a worker may use.
type egressList struct {
	// ctx ends with the worker.
	ctx        context.Context
	names      []string
	tls        *tls.Config
	transport  *http.Transport
	lookupHost func(ctx context.Context, name string) ([]string, error)

	lookup sync.Mutex // Guards the next two.
	// nodes has the addresses that each name last stood for.
	nodes    map[string][]string
	lookedUp time.Time

	mu     sync.Mutex
	failed map[string]bool
}

func newEgressList(ctx context.Context, names []string, config *tls.Config) *egressList {
	return &egressList{
		ctx: ctx, names: names, tls: config, lookupHost: net.DefaultResolver.LookupHost,
		transport: &http.Transport{TLSClientConfig: config, TLSHandshakeTimeout: patience, IdleConnTimeout: time.Minute, MaxIdleConnsPerHost: 4},
		nodes:     map[string][]string{}, failed: map[string]bool{},
	}
}

// candidates returns the addresses of those that are worth a try, in random order.
func (l *egressList) candidates() []string {
	all := l.resolve()
	l.mu.Lock()
	defer l.mu.Unlock()
	all = slices.DeleteFunc(all, func(a string) bool { return l.failed[a] })
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// has reports whether the worker's settings still name the node at an address.
func (l *egressList) has(address string) bool { return slices.Contains(l.resolve(), address) }

// resolve lists each node behind a name by itself, so that one which stops does not hide its successor.
func (l *egressList) resolve() (all []string) {
	l.lookup.Lock()
	defer l.lookup.Unlock()
	if time.Since(l.lookedUp) > namesFor {
		ctx, cancel := context.WithTimeout(l.ctx, namesFor)
		defer cancel()
		for _, name := range l.names {
			host, port, _ := net.SplitHostPort(name) // The settings have been checked.
			hosts, err := l.lookupHost(ctx, host)
			if err != nil {
				slog.Debug("look up an egress node", "error", err) // Its last addresses stay.
				continue
			}
			for i := range hosts {
				hosts[i] = net.JoinHostPort(hosts[i], port)
			}
			l.nodes[name] = hosts
		}
		l.lookedUp = time.Now()
	}
	for _, nodes := range l.nodes {
		all = append(all, nodes...)
	}
	return all
}

// dismiss tells every node, also one that is stopping, that an instance has inherited no connection through it.
// It leaves out those that are asked to judge some.
func (l *egressList) dismiss(id string, epoch uint64, judges map[string]map[string]tunnel.Claim) {
	for _, address := range l.resolve() {
		if judges[address] == nil {
			l.tell(tunnel.Instance{Address: address, ID: id, Epoch: epoch}, tunnel.DismissPattern, nil, patience)
		}
	}
}

// tell posts to a node in the background, until that gives any answer or the time is up.
func (l *egressList) tell(to tunnel.Instance, pattern string, body any, limit time.Duration) {
	go func() {
		ctx, cancel := context.WithTimeout(l.ctx, limit)
		defer cancel()
		for {
			if _, err := to.Post(ctx, l.transport, pattern, body); err == nil || timers.Sleep(ctx, askEvery) != nil {
				return
			}
		}
	}()
}

// shun leaves a node out until it is ready again. No actor waits for the questions.
func (l *egressList) shun(address string, why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failed[address] {
		return
	}
	slog.Warn("an egress node takes no connections", "address", address, "error", why)
	l.failed[address] = true
	go func() {
		ctx, cancel := context.WithTimeout(l.ctx, askFor)
		defer cancel()
		for timers.Sleep(ctx, askEvery) == nil {
			if tunnel.EgressReady(ctx, l.tls, address) {
				slog.Info("an egress node takes connections again", "address", address)
				break
			}
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.failed, address)
	}()
}
