// Package peer has a controller's clients of workers and of other controllers, and probes what each controller reaches.
package peer

import (
	"net/http"
	"sync"

	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
)

// Clients are a controller's connections to other nodes. Goroutines may share them.
type Clients struct {
	// Controllers and Workers accept only servers of those roles.
	Controllers, Workers *http.Client

	workers   sync.Map // From an address to its WorkerServiceClient.
	undialled chan string
	pool      *rpc.Pool // That of Workers.
}

// New returns clients that show a controller's certificate.
func New(identity *pki.Identity) *Clients {
	c := &Clients{Controllers: &http.Client{Transport: rpc.NewPool(identity, pki.Controller)}, undialled: make(chan string, 64)}
	pool := rpc.NewPool(identity, pki.Worker)
	pool.Undialled = func(address string) {
		select {
		case c.undialled <- address:
		default: // It fails again if it matters.
		}
	}
	c.Workers, c.pool = &http.Client{Transport: pool}, pool
	return c
}

// Worker returns the client of the worker at an address.
func (c *Clients) Worker(address string) api.WorkerServiceClient {
	w, ok := c.workers.Load(address)
	if !ok {
		w, _ = c.workers.LoadOrStore(address, api.NewWorkerServiceClient(c.Workers, "https://"+address))
	}
	return w.(api.WorkerServiceClient)
}

// Undialled gives the addresses of workers that a dial has just failed for.
func (c *Clients) Undialled() <-chan string { return c.undialled }

// HangUp fails the calls that are under way at a worker.
func (c *Clients) HangUp(address string) { c.pool.HangUp(address) }

// Close closes the idle connections.
func (c *Clients) Close() {
	c.Workers.CloseIdleConnections()
	c.Controllers.CloseIdleConnections()
}
