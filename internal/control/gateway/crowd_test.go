package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stet-run/stet/internal/control/wire"
)

func TestAnActorHasOnlyItsShareOfAGateway(t *testing.T) {
	other := wire.Port{Actor: "other", Number: published.Number, Secret: published.Secret}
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
