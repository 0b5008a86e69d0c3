// Package e2b serves the protocol of E2B's packages, as a translation onto Stet's own API.
//
// It keeps no state, so any controller serves any call. It is a client of its own controller, and makes each call in
// the name of the tenant's token, so the front confines, counts and revokes it like any other. Only a request for a
// port, which has no credential but its host name, is served with the controller's own rights.
package e2b

import (
	"net/http"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

// Config describes the controller that a [Server] is part of.
type Config struct {
	Identity *pki.Identity
	// Address is the host:port of its API.
	Address string
	// Secret is one that only the controllers have. Sandboxes' access tokens derive from it.
	Secret string
	// Share bounds the memory that a tenant's calls take here, before and beside those that they make of the front.
	Share Share
}

// A Share has h serve a tenant's call, unless that has too many under way.
type Share func(w http.ResponseWriter, r *http.Request, tenant string, h http.Handler)

// A Server answers E2B's packages.
type Server struct {
	stet        *client.Client
	controllers *rpc.Controllers
	control     stetv1connect.ControlServiceClient
	gateways    *http.Transport
	secret      string
	share       Share
	// signers and searches give turns at checking signed URLs.
	signers, searches *semaphore.Weighted
}

// New returns a server without connecting.
func New(c Config) (*Server, error) {
	stet, err := client.New(client.Config{Controllers: []string{c.Address}, Identity: c.Identity.PEM()})
	if err != nil {
		return nil, err
	}
	controllers, err := rpc.NewControllers(c.Identity, []string{c.Address})
	if err != nil {
		return nil, err
	}
	return &Server{
		stet: stet, controllers: controllers, control: stetv1connect.NewControlServiceClient(controllers, rpc.ControllersURL),
		gateways: rpc.NewTransport(c.Identity, pki.Gateway),
		secret:   c.Secret, share: c.Share, signers: semaphore.NewWeighted(maxSigners), searches: semaphore.NewWeighted(1),
	}, nil
}

// Close drops its connections.
func (s *Server) Close() {
	s.stet.Close()
	s.controllers.Close()
	s.gateways.CloseIdleConnections()
}

// Before returns a handler that serves all under [address.Path], and leaves the rest to next.
func (s *Server) Before(next http.Handler) http.Handler {
	routes := s.routes()
	own := http.StripPrefix(address.Path, s.orPort(routes))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, address.Path+"/"):
			own.ServeHTTP(w, r)
		case r.URL.Path == address.FilesPath: // Under E2B_SANDBOX_URL the packages sign URLs without its path.
			routes.ServeHTTP(w, r)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(tenant, *http.Request) (reply, error){
		"POST /sandboxes":                 tenant.create,
		"POST /v2/sandboxes":              tenant.create,
		"GET /sandboxes":                  tenant.list,
		"GET /v2/sandboxes":               tenant.list,
		"GET /sandboxes/{id}":             onSandbox(sandbox.describe),
		"DELETE /sandboxes/{id}":          onSandbox(sandbox.kill),
		"POST /sandboxes/{id}/connect":    onSandbox(sandbox.connect),
		"POST /sandboxes/{id}/resume":     onSandbox(sandbox.connect),
		"POST /v2/sandboxes/{id}/connect": onSandbox(sandbox.connect),
		"POST /sandboxes/{id}/pause":      onSandbox(sandbox.pause),
		"POST /sandboxes/{id}/timeout":    onSandbox(sandbox.setTimeout),
		"PUT /sandboxes/{id}/network":     onSandbox(sandbox.setNetwork),
		"POST /sandboxes/{id}/fork":       onSandbox(sandbox.fork),
		"POST /sandboxes/{id}/snapshots":  onSandbox(sandbox.snapshot),
		"GET /snapshots":                  tenant.listSnapshots,

		"POST /secrets":        tenant.setSecret,
		"POST /secrets/{id}":   tenant.setSecret,
		"GET /secrets":         tenant.listSecrets,
		"GET /secrets/{id}":    tenant.getSecret,
		"DELETE /secrets/{id}": tenant.deleteSecret,

		"POST /v3/templates":                        tenant.reserveBuild,
		"GET /templates/{id}/files/{hash}":          tenant.offerUpload,
		"POST /v2/templates/{id}/builds/{build}":    tenant.startBuild,
		"GET /templates/{id}/builds/{build}/status": tenant.describeBuild,
		"GET /templates":                            tenant.listTemplates,
		"GET /v2/templates":                         tenant.listTemplates,
		"GET /v2/templates/{id}":                    tenant.describeTemplate,
		"GET /templates/{id}/{part}":                tenant.describePart,
		"POST /templates/tags":                      tenant.assignTags,
		"DELETE /templates/tags":                    tenant.removeTags,
		"DELETE /templates/{id}":                    tenant.deleteTemplate,
	} {
		mux.Handle(pattern, s.withKey(serve))
	}
	for procedure, handler := range map[string]func(string) http.Handler{
		"/process.Process/Start":                  streaming(sandbox.start),
		"/process.Process/Connect":                streaming(sandbox.attach),
		"/process.Process/List":                   unary(sandbox.processes),
		"/process.Process/Update":                 unary(sandbox.resize),
		"/process.Process/SendInput":              unary(sandbox.sendInput),
		"/process.Process/StreamInput":            streamInput,
		"/process.Process/CloseStdin":             unary(sandbox.closeInput),
		"/process.Process/SendSignal":             unary(sandbox.signal),
		"/filesystem.Filesystem/Stat":             unary(sandbox.stat),
		"/filesystem.Filesystem/ListDir":          unary(sandbox.listDir),
		"/filesystem.Filesystem/MakeDir":          unary(sandbox.makeDir),
		"/filesystem.Filesystem/Move":             unary(sandbox.move),
		"/filesystem.Filesystem/Remove":           unary(sandbox.remove),
		"/filesystem.Filesystem/WatchDir":         streaming(sandbox.watchDir),
		"/filesystem.Filesystem/CreateWatcher":    unary(sandbox.createWatcher),
		"/filesystem.Filesystem/GetWatcherEvents": unary(sandbox.pollWatcher),
		"/filesystem.Filesystem/RemoveWatcher":    unary(sandbox.removeWatcher),
	} {
		mux.Handle("POST "+procedure, s.withAccessToken(handler(procedure)))
	}
	mux.Handle("GET /files", s.withAccessToken(plain(sandbox.download)))
	mux.Handle("POST /files", s.withAccessToken(plain(sandbox.upload)))
	mux.Handle("GET /health", s.withAccessToken(reply{status: http.StatusNoContent}))
	mux.Handle("POST "+address.PortPath+"{label}", rpc.Only(answering(s.openPort), pki.Gateway))
	mux.Handle("GET /sandboxes/metrics", answering(refuseCall))
	mux.HandleFunc("PUT /uploads/{hash}", s.takeUpload)
	mux.Handle("/", answering(refuseCall))
	return mux
}
