package gateway

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/control/e2b/address"
	"github.com/stet-run/stet/internal/control/wire"
)

const (
	// maxOpening bounds the questions about sandboxes' ports that are under way, since anyone can cause one. Tenants share them.
	maxOpening = 128
	// maxSandboxPorts bounds the answers that are remembered.
	maxSandboxPorts = 1 << 18
)

var errNoController = refusal{http.StatusServiceUnavailable, "no controller answers: try again"}

// sandboxPortKey holds the published port that a request's host name stands for.
type sandboxPortKey struct{}

// resumeKey holds what resumes a request's sandbox, if any use does, and reports whether that runs.
type resumeKey struct{}

// e2bHosts serves the host names that E2B's packages compute, and leaves all others to next.
type e2bHosts struct {
	*gateway
	next     http.Handler
	unframed tunnel.Unframed
	asking   fair.Places

	portsMu sync.Mutex
	ports   map[string]wire.Port // By label.
}

func (e *e2bHosts) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	label := e.origins.label(r.Host)
	port, id, ofSandbox := address.ParseSandboxLabel(label)
	switch {
	case label == address.APILabel:
		e.toController(w, r)
	case !ofSandbox:
		e.next.ServeHTTP(w, r)
	case port == address.EnvdPort:
		r.Header.Set(address.SandboxHeader, id.String())
		e.toController(w, r)
	default:
		if t, ok := e.open(w, r, label); ok {
			ctx := context.WithValue(r.Context(), resumeKey{}, func(ctx context.Context) bool {
				status, _, err := e.ask(ctx, label)
				return err == nil && status == http.StatusOK
			})
			e.next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, sandboxPortKey{}, t)))
		}
	}
}

// anonymous checks servers as its identity does, and does not show that.
type anonymous struct{ identity *pki.Identity }

func (a anonymous) ClientTLS(peer pki.Role) *tls.Config {
	c := a.identity.ClientTLS(peer)
	c.Certificates = nil
	return c
}

// toController passes a call on, once, with no credentials but its own.
func (e *e2bHosts) toController(w http.ResponseWriter, r *http.Request) {
	if e.origins.schemeOf(r) != "https" {
		e.fail(w, r, refusal{http.StatusForbidden, "calls with a key need HTTPS: use the variables from stet token create --e2b"})
		return
	}
	e.busy.Add(1)
	defer e.busy.Add(-1)
	base, _ := url.Parse(rpc.ControllersURL + address.Path) // It is a constant.
	proxy := httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(base)
			rpc.PassOn(p.Out)
			p.Out.Header.Set(address.HostHeader, p.In.Host)
		},
		Transport: rotating{e.relayed}, BufferPool: tunnel.Buffers, FlushInterval: -1, ErrorLog: e.log,
		ErrorHandler: answerInDoubt,
	}
	e.unframed.Reply(clientOf(r).conn, r, func() { proxy.ServeHTTP(w, r) })
}

func answerInDoubt(w http.ResponseWriter, r *http.Request, _ error) {
	address.BarRepetition(w, r)
	status := http.StatusBadGateway
	if r.Header.Get(address.SandboxHeader) != "" { // From a sandbox, the packages take that for its end.
		status = http.StatusInternalServerError
	}
	http.Error(w, "stet: the controller gave no reply, and may have received the call", status)
}

// rotating sends each request to a controller, and prefers another after a failure.
type rotating struct{ *rpc.Controllers }

func (c rotating) RoundTrip(r *http.Request) (*http.Response, error) {
	r.RequestURI = ""
	res, err := c.Do(r)
	if err != nil && r.Context().Err() == nil {
		c.Rotate()
	}
	return res, err
}

// open returns the port with a label, or else answers the request. Only a controller can publish it, or wake its sandbox.
func (e *e2bHosts) open(w http.ResponseWriter, r *http.Request, label string) (t wire.Port, ok bool) {
	port, id, _ := address.ParseSandboxLabel(label)
	if route := e.route(id.Actor); route != nil && route.rest == "" && route.tokens[port] != "" && hmac.Equal(route.sandboxHash, id.Hash()) {
		return wire.Port{Actor: id.Actor, Number: port, Secret: route.tokens[port]}, true
	}
	e.portsMu.Lock()
	t, ok = e.ports[label]
	e.portsMu.Unlock()
	if route := e.route(t.Actor); ok && route != nil && route.rest == "" {
		return t, true
	}
	status, answer, err := e.ask(r.Context(), label)
	if err != nil {
		e.fail(w, r, errNoController)
		return t, false
	}
	if status != http.StatusOK || json.Unmarshal(answer, &t) != nil {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set(deliveredHeader, "no")
		w.WriteHeader(status)
		_, _ = io.Copy(w, bytes.NewReader(answer)) // It fails only if the client is gone.
		return t, false
	}
	e.portsMu.Lock()
	defer e.portsMu.Unlock()
	if e.ports == nil || len(e.ports) >= maxSandboxPorts {
		e.ports = map[string]wire.Port{}
	}
	e.ports[label] = t
	return t, true
}

func (e *e2bHosts) ask(ctx context.Context, label string) (status int, answer []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, id, _ := address.ParseSandboxLabel(label)
	free, err := e.asking.Await(ctx, e.owner(id.Actor))
	if err != nil {
		return 0, nil, err
	}
	defer free()
	err = retry.Do(ctx, 10*time.Millisecond, time.Second, func() error {
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, rpc.ControllersURL+address.Path+address.PortPath+label, nil)
		if err != nil {
			return retry.Stop(err)
		}
		res, err := rotating{e.controllers}.RoundTrip(req)
		if err != nil {
			return err
		}
		defer res.Body.Close()
		status = res.StatusCode
		answer, err = io.ReadAll(res.Body)
		return err
	})
	return status, answer, err
}
