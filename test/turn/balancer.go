package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/node/network"
)

// lingering is how long users stay connected to a gateway that has been taken out. It must serve them while it stops.
const lingering = 5 * time.Second

// A balancer spreads connections over the gateways that are in service.
type balancer struct {
	dir string

	mu sync.Mutex // is held while a connection is made, so that none is made to a gateway that is out
	in []string
	// users has, for each gateway, the functions that make its lasting connections' users leave.
	users map[string][]func()
}

type recallKey struct{}

func newBalancer(dir string, gateways ...string) *balancer {
	return &balancer{dir: dir, in: gateways, users: map[string][]func(){}}
}

// recallable returns a context for a lasting connection. The balancer calls leave when its user should connect anew.
func (b *balancer) recallable(ctx context.Context, leave func()) context.Context {
	return context.WithValue(ctx, recallKey{}, leave)
}

// dial connects from inside a gateway's own namespace, as the host reaches only the first of them.
func (b *balancer) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	gateway := b.in[rand.IntN(len(b.in))]
	if leave, lasting := ctx.Value(recallKey{}).(func()); lasting { // These are few, and each gateway should have some.
		gateway = slices.MinFunc(b.in, func(x, y string) int { return len(b.users[x]) - len(b.users[y]) })
		b.users[gateway] = append(b.users[gateway], leave)
	}
	info, err := local.Describe(b.dir, gateway)
	if err != nil {
		return nil, err
	}
	ns, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", info.Pid))
	if err != nil {
		return nil, err
	}
	defer ns.Close()
	return network.DialFrom(ctx, ns, "tcp", info.Service)
}

func (b *balancer) takeOut(gateway string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.in = slices.DeleteFunc(b.in, func(name string) bool { return name == gateway })
	for _, leave := range b.users[gateway] {
		time.AfterFunc(lingering, leave)
	}
	delete(b.users, gateway)
}

func (b *balancer) putIn(gateway string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.in = append(b.in, gateway)
}
