package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// A worker that has restarted waits for the gateway of each connection that it finds.
func TestAWorkerThatRestartsHearsOfAClientsReset(t *testing.T) {
	for name, early := range map[string]bool{"as it stops": true, "while it is away": false} {
		t.Run(name, func(t *testing.T) {
			away, back, heard := make(chan struct{}, 1), make(chan struct{}), make(chan error, 1)
			worker := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				tunnel.Serve(w, tunnel.Switching, func(accept tunnel.Accepter) error {
					resumed := strings.HasPrefix(r.URL.Path, "/streams/")
					select {
					case <-back:
					default:
						if resumed {
							select {
							case away <- struct{}{}:
							default:
							}
							return io.ErrClosedPipe
						}
					}
					transport, err := accept()
					if err != nil {
						return err
					}
					defer transport.Close()
					if resumed {
						err = tunnel.Run(t.Context(), tunnel.NewPipe(t.Context()), transport, 0)
						select {
						case heard <- err:
						default:
						}
					} else if early { // It takes the reset's frame with it.
						_, _ = transport.Read(make([]byte, 1))
					}
					return nil
				})
			}))
			defer worker.Close()
			_, p := gatewayTo(t, worker)
			conn, err := p.open(t.Context(), "80")
			if err != nil {
				t.Fatal(err)
			}
			if !early {
				<-away
			}
			tunnel.Abort(conn)
			close(back)
			select {
			case err := <-heard:
				if err != tunnel.ErrReset { //nolint:errorlint // Only the peer's frame gives this one.
					t.Errorf("the stream has ended with %v, want a reset", err)
				}
			case <-time.After(30 * time.Second):
				t.Error("the worker has not been told")
			}
		})
	}
}

func TestOnlyADurableStreamWaitsForItsActorWithoutALimit(t *testing.T) {
	for mode, want := range map[tunnel.Mode]time.Duration{tunnel.Plain: maxHold, tunnel.Durable: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			g, began := &gateway{routes: map[string]*route{"a": {}}}, time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			if g.resume(ctx, "a", "stream", nil, mode); time.Since(began) != want {
				t.Errorf("in mode %d it has waited for %v, want %v", mode, time.Since(began), want)
			}
		})
	}
}
