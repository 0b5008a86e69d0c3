package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// Config describes one worker.
type Config struct {
	// Dir holds the way to the sockets that outlive it. If it is empty, none do.
	Dir string
	// Address is where other workers reach it, and TLS how it calls them.
	Address string
	TLS     *tls.Config
	// Egress lists the host:port of egress nodes, and EgressTLS is how it calls them. Network must then intercept.
	Egress    []string
	EgressTLS *tls.Config
	// Network and Fence have the links of its actors. Without them nothing is forwarded.
	Network *network.Node
	Fence   *fence.Fence
	// Live reports whether it has the lease at this instant.
	Live func(lease string) bool
	// Lost reports whether it is certain that no instance carries on from that epoch of an actor.
	Lost func(ctx context.Context, id string, epoch uint64) bool
	// Gateways, unless nil, returns the prefixes of all gateways that the leader hears, and whether it misses one, or fails.
	Gateways func(context.Context) (alive []string, missing bool, _ error)
	// Receipt, unless nil, returns the key of the receipt for an instance's closed sockets, or "" if there can be none. PutReceipt stores it.
	Receipt    func(id string, epoch uint64) string
	PutReceipt func(ctx context.Context, key string, r heads.Receipt) error
	// Held, unless nil, hears how long some bytes have waited for a cut of their own, and what has come of that.
	Held func(outcome string, delay time.Duration)
	// Changed is called when Forwarded would return something else.
	Changed func()
}

// A Node is the relayed connections of one worker. Goroutines may share it.
type Node struct {
	config Config
	holder *holder
	egress *egressList
	// places are those of its instances' connections.
	places fair.Places
	// backlogs are for those whose reader is behind.
	backlogs *fair.Places
	// copies are for the durable ones whose output is kept from cut to cut.
	copies fair.Places
	// maxOutput bounds the output that one cut saves of an actor's durable connections.
	maxOutput uint64
	// ctx ends, with tunnel.ErrPaused as its cause, when the worker stops.
	ctx  context.Context
	stop context.CancelCauseFunc
	// watching counts the goroutines that look after a link, or the holder.
	watching sync.WaitGroup

	mu    sync.Mutex
	lease string
	sets  map[*Set]bool
	// unclaimed, pasts and bereft have what the last worker left of instances, until Recovered.
	unclaimed []*conn
	pasts     map[instance]past
	bereft    []stake
	links     map[string]*keptLink
	lost      []Forwarded
}

// Open takes over the connections of the last worker in the directory. It forwards
// at once. Those of instances wait for NewSet, and Recovered must follow.
// The program's main function must call reexec.Init.
func Open(config Config) (_ *Node, err error) {
	n := &Node{config: config, sets: map[*Set]bool{}, links: map[string]*keptLink{}, pasts: map[instance]past{}}
	n.places.Total = fair.OpenFiles() / 4            // Each takes two, so half are left for all else.
	n.backlogs = tunnel.Backlogs(fair.Memory() / 32) // It is half of what new actors leave free.
	n.maxOutput = uint64(max(fair.Memory()/8, 1<<30))
	n.copies.Total = max(fair.Memory()/64, 512<<20) / usualOutput
	var found []held
	if config.Dir != "" {
		if n.holder, found, n.bereft, err = openHolder(config.Dir); err != nil {
			return nil, fmt.Errorf("find the last worker's connections: %w", err)
		}
	}
	n.ctx, n.stop = context.WithCancelCause(tunnel.WithRoom(context.Background(), tunnel.FreeRoom))
	n.egress = newEgressList(n.ctx, config.Egress, config.EgressTLS)
	var forwarding []*conn
	namespaces := map[string]held{}
	for _, h := range found {
		if r, err := decode(h.message[keySize:]); err == nil && r.Undone != nil {
			n.pasts[instance{r.Actor, r.Epoch}] = past{r.Undone, h.key(), h.fd}
			continue
		} else if r.Role == namespace {
			namespaces[keptName(r.Actor, r.Epoch)] = h
			continue
		}
		switch c, err := n.recoverConn(h); {
		case err != nil:
			if slog.Info("a connection is not recovered", "error", err); c != nil {
				c.close(false)
			}
		case c.Role == forwarded:
			forwarding = append(forwarding, c)
		default:
			n.unclaimed = append(n.unclaimed, c)
		}
	}
	if n.recoverLinks(forwarding, namespaces); n.holder != nil {
		n.watching.Go(func() { n.holder.watch(n.ctx) })
	}
	if config.Network != nil {
		config.Network.Intercept(n.intercepted)
		config.Network.OnRules(n.rulesChanged)
	}
	if config.Gateways != nil {
		go n.watchGateways()
	}
	return n, nil
}

// live reports whether forwarded connections may pass.
func (n *Node) live() bool {
	n.mu.Lock()
	lease := n.lease
	n.mu.Unlock()
	return n.config.Live(lease)
}

// claim registers a set, and returns the connections that were left for it.
func (n *Node) claim(s *Set) (conns []*conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sets[s], s.past = true, n.pasts[instance{s.id, s.epoch}]
	delete(n.pasts, instance{s.id, s.epoch})
	n.unclaimed = slices.DeleteFunc(n.unclaimed, func(c *conn) bool {
		own := c.Actor == s.id && c.Epoch == s.epoch
		if own {
			conns = append(conns, c)
		}
		return own
	})
	return conns
}

func (n *Node) forget(s *Set) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.sets, s)
}

// Recovered resets the connections of the instances that have not been found again.
func (n *Node) Recovered() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.unclaimed {
		c.close(false)
	}
	for _, p := range n.pasts {
		p.release(n.holder)
	}
	n.unclaimed, n.pasts, n.bereft = nil, nil, nil
	if n.holder != nil { // Until now the last worker's inventory had to stay.
		n.watching.Go(func() { n.holder.keepInventory(n.ctx) })
	}
}

// Close tells every peer to wait, and leaves the connections to the next worker.
func (n *Node) Close() {
	n.stop(tunnel.ErrPaused)
	n.mu.Lock()
	sets := slices.Collect(maps.Keys(n.sets))
	n.mu.Unlock()
	for _, s := range sets {
		s.pause()
		for _, c := range s.list() {
			s.holdAnswer(c)
		}
	}
	n.watching.Wait()
	n.egress.transport.CloseIdleConnections()
	n.holder.close()
}
