// Package proxy carries the calls on commands, files and logs from any controller to an actor's worker,
// and follows the actor as it moves. Of the cluster it knows only what a [Leader] tells it.
package proxy

import (
	"context"
	"net/http"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot"
)

// A Leader is whichever controller leads.
type Leader interface {
	request.Historian
	// Locate returns once an actor runs or rests.
	Locate(context.Context, *v1.LocateRequest) (*v1.LocateResponse, error)
	// IsLocal reports whether this controller is the one.
	IsLocal() bool
}

// Config is what a proxy needs of its controller.
type Config struct {
	Leader Leader
	// Workers is the client of that role. Logs is another, which holds less for a reader that has stalled.
	Workers, Logs *http.Client
	// HangUp fails the requests that those have under way at an address.
	HangUp func(address string)
	// Repo has the logs of actors that do not run.
	Repo *snapshot.Repo
	// Tenant returns that of a call's caller.
	Tenant func(context.Context) string
	// Qualify confines the names in a message that no interceptor has seen to its caller's tenant.
	Qualify func(ctx context.Context, msg any) error
}

// A Proxy serves requests that have passed [request.Track]. Goroutines may share it.
type Proxy struct {
	config   Config
	listings listings
	vigil    vigil
	// opening has a place for each call that reads the index of a saved generation.
	opening fair.Places
}

// New returns a proxy.
func New(config Config) *Proxy {
	return &Proxy{config: config, opening: fair.Places{Total: maxOpening}}
}

// Commands returns the CommandService.
func (s *Proxy) Commands() api.CommandServiceHandler { return commands{s} }

// Files returns the FileService.
func (s *Proxy) Files() api.FileServiceHandler { return files{commands{s}} }

// Content returns the handler of [rpc.ContentPath].
func (s *Proxy) Content() http.Handler { return http.HandlerFunc(files{commands{s}}.serveContent) }

func (s *Proxy) worker(to route) api.WorkerServiceClient {
	return api.NewWorkerServiceClient(to.through(s.config.Workers), "https://"+to.address)
}
