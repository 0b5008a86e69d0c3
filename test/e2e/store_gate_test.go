package e2e

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// A passage says which of a worker's calls reach the store.
type passage int32

const (
	passAll passage = iota
	// holdPacks keeps uploads waiting. A swap of a head still lands, unless it needs one of those.
	holdPacks
	// holdHeads is holdPacks, and from the first upload on keeps the reads of heads waiting too. A follower has claimed
	// the head by then, and takes that for an outage, so the deadline of its adoption never passes.
	holdHeads
	// refusePacks fails uploads.
	refusePacks
	// holdAfterSwap keeps all calls about heads and packs waiting, once one swap of a head has passed.
	holdAfterSwap
)

// A storeGate stands between one worker and the store.
type storeGate struct {
	passage atomic.Int32
	claimed atomic.Bool
	swapped atomic.Bool
	store   http.Handler
}

func (g *storeGate) set(p passage) { g.passage.Store(int32(p)) }

// gateStore restarts a worker behind a gate, which lasts until that worker's host boots again.
func gateStore(t *testing.T, c *localtest.Cluster, worker string) *storeGate {
	path := config.BundlePath(c.Dir, worker)
	bundle, err := config.Load(path)
	must(t, err)
	identity, err := pki.Parse([]byte(bundle.Identity))
	must(t, err)
	netns, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", c.Node(worker).Pid))
	must(t, err)
	t.Cleanup(func() { netns.Close() })
	transport := &http.Transport{TLSClientConfig: identity.ClientTLS(pki.Store), DialContext: dialerIn(netns), DisableCompression: true}
	t.Cleanup(transport.CloseIdleConnections)
	g := &storeGate{store: &httputil.ReverseProxy{
		Transport: transport, FlushInterval: -1,
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "https", Host: c.Node("store-1").Service.String()})
			r.Out.Host = r.In.Host // It is signed.
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}}
	l, server := networktest.Listen(t, netns, "127.0.0.1:0"), &http.Server{Handler: g, ReadHeaderTimeout: localtest.Patience}
	go server.Serve(l) //nolint:errcheck // It ends with the test.
	t.Cleanup(func() { server.Close() })
	bundle.S3Endpoints = []string{"http://" + l.Addr().String()}
	must(t, config.WritePrivate(path, bundle.Encode()))
	c.Run("fault", "restart", worker)
	return g
}

func (g *storeGate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength < 0 { // It is a stream of commits.
		_ = http.NewResponseController(w).EnableFullDuplex()
		w.Header().Set("Connection", "close")
	}
	uploads := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/data/")
	ofHead := strings.Contains(r.URL.Path, "/heads/")
	for {
		switch p := passage(g.passage.Load()); {
		case p == holdAfterSwap && (uploads || ofHead) && g.swapped.Load():
		case p == holdAfterSwap:
			g.store.ServeHTTP(w, r)
			if ofHead && r.Method == http.MethodPut {
				g.swapped.Store(true)
			}
			return
		case p == holdHeads && uploads:
			g.claimed.Store(true)
		case p == refusePacks && uploads:
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		case p == passAll, !uploads && (p != holdHeads || !ofHead || !g.claimed.Load()):
			g.store.ServeHTTP(w, r)
			return
		}
		if timers.Sleep(r.Context(), 10*time.Millisecond) != nil {
			return
		}
	}
}

func dialerIn(netns *os.File) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, proto, address string) (net.Conn, error) {
		return network.DialFrom(ctx, netns, proto, netip.MustParseAddrPort(address))
	}
}
