package gateway

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/control/wire"
)

func TestAnActorHasOnlyItsShareOfAGateway(t *testing.T) {
	other := wire.Port{Actor: "b2", Number: published.Number, Secret: published.Secret}
	g := &gateway{failures: newFailures(), routes: map[string]*route{published.Actor: {tokens: tokens}, other.Actor: {tokens: tokens}}}
	served := make(chan int)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		served <- http.StatusOK
		<-t.Context().Done()
	})}
	g.share(server, 16)
	guess := published
	guess.Secret += "x"
	for i, c := range []struct {
		port wire.Port
		want int
	}{{guess, 200}, {guess, 200}, {published, 200}, {published, 200}, {published, 503}, {other, 200}} {
		go func() {
			reply := httptest.NewRecorder()
			server.Handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, fmt.Sprintf("/%s/%d/%s/", c.port.Actor, c.port.Number, c.port.Secret), nil))
			if reply.Header().Get(deliveredHeader) == "no" {
				served <- reply.Code
			}
		}()
		if got := <-served; got != c.want {
			t.Errorf("request %d got %d, want %d", i, got, c.want)
		}
	}
}

func TestATenantsManyActorsLeaveAGatewayToOthers(t *testing.T) {
	g := &gateway{failures: newFailures(), routes: map[string]*route{}}
	served := make(chan bool)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		served <- true
		<-t.Context().Done()
	})}
	g.share(server, 4*64)
	request := func(tenant string, actor int) bool {
		id := fmt.Sprintf("%x", actor)
		g.applyLocked(t.Context(), &v1.Route{Id: id, Tenant: tenant, Tokens: tokens})
		go func() {
			reply := httptest.NewRecorder()
			server.Handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, fmt.Sprintf("/%s/%d/%s/", id, published.Number, published.Secret), nil))
			if reply.Code == http.StatusServiceUnavailable {
				served <- false
			}
		}()
		return <-served
	}
	got := 0
	for i := range 20 * 40 {
		if request("greedy", i/40) {
			got++
		}
	}
	if other := request("other", 100); got != 64 || !other {
		t.Errorf("one tenant has %d requests, and another is served: %v", got, other)
	}
}

func TestAnActorHasOnlyItsShareOfThePortsToItsWorker(t *testing.T) {
	front := serveRaw(t, func(conn net.Conn, _ *http.Request) { fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n") })
	g := front.Config.Handler.(*gateway)
	places := &fair.Places{Total: 4}
	g.tunnels.Store(g.route(published.Actor).place.Address, places)
	for _, want := range []int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable} {
		conn, in := dial(t, front)
		fmt.Fprintf(conn, "GET %s/ HTTP/1.1\r\nHost: gateway\r\n\r\n", published.URL(""))
		if res, err := http.ReadResponse(in, nil); err != nil || res.StatusCode != want { //nolint:bodyclose // Its end never comes.
			t.Fatalf("got %v and %v, want %d", res, err, want)
		}
	}
	front.CloseClientConnections()
	for end := time.Now().Add(time.Minute / 2); places.Used() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("%d places are still taken", places.Used())
		}
	}
}
