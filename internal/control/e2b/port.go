package e2b

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/control/wire"
)

// portHeader names the port that a request is for, where no host name does.
const portHeader = "E2b-Sandbox-Port"

// publish makes sure that the sandbox which a label names runs, and has that port published. The label is the only credential.
func (s *Server) publish(ctx context.Context, label string) (_ wire.Port, _ *v1.LocateResponse, err error) {
	port, id, ok := address.ParseSandboxLabel(label)
	if !ok {
		return wire.Port{}, nil, invalid("the request names no port of a sandbox")
	}
	box, err := s.findAnywhere(ctx, id)
	if err == nil && !same(box.id(), id.String()) {
		err = notRunning(id.String())
	}
	if err == nil {
		err = box.wake(ctx, true)
	}
	if err == nil && box.actor.Urls[port] == "" {
		_, err = s.stet.Update(ctx, &v1.UpdateRequest{Name: box.actor.Name, Publish: []uint32{port}})
	}
	if err != nil {
		return wire.Port{}, nil, err
	}
	place, err := askLeader(ctx, s.control.Locate, &v1.LocateRequest{Id: id.Actor, Pending: true, Gateway: true})
	return wire.Port{Actor: id.Actor, Number: port, Secret: place.GetRoute().GetTokens()[port]}, place, err
}

// openPort publishes the port that a host name stands for, and tells a gateway how to reach it.
func (s *Server) openPort(r *http.Request) (reply, error) {
	port, _, err := s.publish(r.Context(), r.PathValue("label"))
	return reply{status: http.StatusOK, body: port}, err
}

// orPort passes a request that names a port in its headers to the gateway, and leaves the others to next.
// The code interpreter's packages send theirs so where sandboxes have no host names.
func (s *Server) orPort(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		named := r.Header.Get(portHeader)
		if named == "" || named == strconv.Itoa(address.EnvdPort) {
			next.ServeHTTP(w, r)
			return
		}
		port, place, err := s.publish(r.Context(), named+"-"+r.Header.Get(address.SandboxHeader))
		if err != nil {
			refuse(w, r, err)
			return
		}
		gateway, err := url.Parse(port.URL("https://" + place.Gateway + address.PassPath))
		if err != nil || gateway.Host == "" {
			refuse(w, r, rpc.Errorf(connect.CodeUnavailable, "no gateway leads to port %d: start one", port.Number))
			return
		}
		s.share(w, r, place.Route.GetTenant(), &httputil.ReverseProxy{
			Rewrite: func(p *httputil.ProxyRequest) {
				p.SetURL(gateway)
				p.Out.Header.Del("X-Access-Token")
			},
			Transport: s.gateways, FlushInterval: -1,
			ErrorHandler: func(w http.ResponseWriter, r *http.Request, _ error) { // The error would show the port's secret.
				refuse(w, r, rpc.Errorf(connect.CodeUnavailable, "the gateway gave no reply, and port %d may have received the request", port.Number))
			},
		})
	})
}
