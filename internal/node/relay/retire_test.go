package relay

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// Two loops of one client overlap, so that every request begins during a reply. With a small window no instant is safe until one loop has ended.
func TestARetiringNodeEndsNoReplyOfHTTP2(t *testing.T) {
	const pieces, piece, step = 60, 2 << 10, 10 * time.Millisecond
	for _, window := range []int{48 << 10, 4 << 20} {
		t.Run(fmt.Sprint(window), func(t *testing.T) {
			t.Parallel()
			model := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if _, err := io.Copy(io.Discard, r.Body); err != nil {
					return
				}
				for range pieces {
					_, _ = io.CopyN(w, rand.Reader, piece)
					w.(http.Flusher).Flush()
					time.Sleep(step)
				}
			}))
			model.EnableHTTP2, model.Config.ErrorLog = true, log.New(io.Discard, "", 0)
			model.StartTLS()
			defer model.Close()
			e := &egress{ctx: t.Context(), node: &Node{places: fair.Places{Total: 4}}, actors: map[string]*egressActor{}}
			e.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
				return net.Dial("tcp", model.Listener.Addr().String())
			}
			c, err := e.connect(t.Context(), "", record{Role: forwarded, Actor: "a", Epoch: 1})
			check(t, err)
			near, far := net.Pipe()
			actor := tunnel.NewPipe(t.Context())
			c.calls <- far
			go func() { _ = tunnel.Run(actor.Context(), actor, near, silence); actor.Reset() }()
			transport := model.Client().Transport.(*http.Transport)
			transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: window}
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return actor, nil }
			client, err := transport.NewClientConn(t.Context(), "https", model.Listener.Addr().String())
			check(t, err)
			defer client.Close()
			var loops sync.WaitGroup
			for _, turns := range []int{4, 20} {
				halfway := make(chan struct{})
				loops.Go(func() {
					for turn := range turns {
						ask, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, model.URL, strings.NewReader(strings.Repeat(rand.Text(), 80)))
						res, err := client.RoundTrip(ask)
						if err != nil {
							return
						}
						_, errFirst := io.CopyN(io.Discard, res.Body, pieces*piece/2)
						if turn == 0 {
							close(halfway)
						}
						_, err = io.Copy(io.Discard, res.Body)
						if res.Body.Close(); errFirst != nil || err != nil {
							t.Errorf("reply %d broke off: %v, %v", turn, errFirst, err)
						}
					}
					if turns == 20 {
						t.Error("the connection was never ended")
					}
				})
				<-halfway
			}
			e.retiring.Store(new(2 * time.Second))
			loops.Wait()
		})
	}
}
