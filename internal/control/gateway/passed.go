package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// servePassed serves a request for a port's URL that a controller passes on. Controllers may have no way to the public address.
func (g *gateway) servePassed(w http.ResponseWriter, r *http.Request) {
	g.requests.Add(1)
	t, path, ok := parse(r)
	target, err := url.Parse("http://localhost:" + portOf(t) + path)
	if !ok || err != nil {
		g.fail(w, r, errNoRoute)
		return
	}
	target.RawQuery = r.URL.RawQuery
	dial := func(context.Context, string, string) (actor net.Conn, _ error) {
		err := g.hold(r.Context(), t, func(p *place) (final bool, err error) {
			actor, err = p.open(context.WithoutCancel(r.Context()), portOf(t))
			return err == nil, err
		})
		if err != nil {
			return nil, err
		}
		return actor, nil
	}
	proxy := httputil.ReverseProxy{
		Rewrite:    func(p *httputil.ProxyRequest) { p.Out.URL, p.Out.Host = target, "" },
		Transport:  &http.Transport{DialContext: dial, DisableKeepAlives: true, DisableCompression: true},
		BufferPool: tunnel.Buffers, FlushInterval: -1, ErrorLog: g.log, ErrorHandler: g.fail,
	}
	proxy.ServeHTTP(w, r)
}
