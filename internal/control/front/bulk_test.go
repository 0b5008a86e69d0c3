package front

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
)

// unreadWriter holds a bulky answer until its call is cut off.
type unreadWriter struct {
	http.ResponseWriter
	ctx  context.Context
	cut  context.CancelFunc
	held *atomic.Int64
}

func (w unreadWriter) Write(p []byte) (int, error) {
	if len(p) <= bulky {
		return len(p), nil
	}
	w.held.Add(int64(len(p)))
	defer w.held.Add(-int64(len(p)))
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

func (w unreadWriter) SetWriteDeadline(time.Time) error { w.cut(); return nil }

func serveUnread(t *testing.T, c *crowd, tenant, kind string, body io.Reader, held *atomic.Int64, h http.HandlerFunc) {
	ctx, cut := context.WithCancel(t.Context())
	defer cut()
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body)
	r.Header.Set("Content-Type", kind)
	c.serve(unreadWriter{httptest.NewRecorder(), ctx, cut, held}, r, tenant, h)
}

func enveloped(size int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), bytes.Repeat([]byte{0xff}, size)...)
}

func TestUnreadAnswersHoldOnlyTheirTenantsShare(t *testing.T) {
	answer := enveloped(3 << 20)
	for kind, head := range map[string]int{"application/json": 0, "application/grpc": headSize} {
		synctest.Test(t, func(t *testing.T) {
			c := crowdFor(usualMemory)
			ask := func(tenant string, calls int) int64 {
				var held atomic.Int64
				for range calls {
					go serveUnread(t, c, tenant, kind, nil, &held, func(w http.ResponseWriter, _ *http.Request) {
						if head > 0 {
							_, _ = w.Write(answer[:head])
						}
						_, _ = w.Write(answer[head:])
					})
				}
				synctest.Wait()
				return held.Load()
			}
			if greedy, other := ask("greedy", 600), ask("other", 10); greedy > usualMemory/16 || other < 30<<20 {
				t.Errorf("in %s one tenant's answers hold %d MiB, and another's ten %d", kind, greedy>>20, other>>20)
			}
		})
	}
}

func TestBlockedRequestsHoldOnlyTheirTenantsShare(t *testing.T) {
	message := enveloped(rpc.MaxMessage - headSize)
	for _, kind := range []string{"Application/JSON; charset=utf-8", "application/proto", "application/grpc-web", "application/connect+proto"} {
		synctest.Test(t, func(t *testing.T) {
			c, proceed := crowdFor(usualMemory), make(chan struct{})
			var read, refused atomic.Int64
			for range 200 {
				go serveUnread(t, c, "greedy", kind, bytes.NewReader(message), nil, func(_ http.ResponseWriter, r *http.Request) {
					if _, err := io.Copy(io.Discard, r.Body); errors.Is(err, errTooBulky) {
						refused.Add(1)
						return
					}
					read.Add(1)
					<-proceed
				})
			}
			defer close(proceed)
			for range 6 {
				proceed <- struct{}{}
			}
			if time.Sleep(2 * roomWait); read.Load() > 71 || read.Load() < 70 || read.Load()+refused.Load() != 200 {
				t.Errorf("in %s %d were read and %d refused, want a share of 64 and the six that took over", kind, read.Load(), refused.Load())
			}
		})
	}
}

func TestAStreamHoldsItsFirstMessageAndItsLatest(t *testing.T) {
	c, sizes := crowdFor(usualMemory), []int{bulky + 1, 0, bulky + 2, 7, bulky + 3, bulky + 4}
	var messages [][]byte
	for _, size := range sizes {
		messages = append(messages, enveloped(size))
	}
	body := iotest.HalfReader(bytes.NewReader(slices.Concat(messages...)))
	serveUnread(t, c, "acme", "application/connect+proto", body, nil, func(_ http.ResponseWriter, r *http.Request) {
		for i, want := range []int{0, 0, bulky + 2, 0, bulky + 3, bulky + 4} {
			got := make([]byte, len(messages[i]))
			if _, err := io.ReadFull(r.Body, got); err != nil || !bytes.Equal(got, messages[i]) || c.requests.Used() != sizes[0]+want {
				t.Errorf("after message %d it holds %d bytes, want %d: %v", i, c.requests.Used(), sizes[0]+want, err)
			}
		}
	})
}

func TestAnAnswerThatIsPutOffIsAskedForAgain(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		c := crowdFor(usualMemory)
		wait := connect.NewUnaryHandler("/a/b", func(context.Context, *connect.Request[v1.CommandRequest]) (*connect.Response[v1.WaitCommandResponse], error) {
			return connect.NewResponse(&v1.WaitCommandResponse{Stdout: make([]byte, 1<<20)}), nil
		}, connect.WithCompression("gzip", nil, nil))
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { c.serve(w, r, "acme", wait) }))
		server.EnableHTTP2 = http2
		server.StartTLS()
		t.Cleanup(server.Close)
		for name, protocol := range map[string]connect.ClientOption{"Connect": connect.WithProtoJSON(), "gRPC-Web": connect.WithGRPCWeb()} {
			client := connect.NewClient[v1.CommandRequest, v1.WaitCommandResponse](server.Client(), server.URL+"/a/b", protocol)
			free := c.answers.TryMany(fair.Lone("acme"), c.answers.Total)
			if _, err := client.CallUnary(t.Context(), connect.NewRequest(&v1.CommandRequest{})); !rpc.Passing(err) {
				t.Errorf("%s, with HTTP/2 %v, got %v without room", name, http2, err)
			}
			free()
			if res, err := client.CallUnary(t.Context(), connect.NewRequest(&v1.CommandRequest{})); err != nil || len(res.Msg.Stdout) != 1<<20 {
				t.Errorf("%s, with HTTP/2 %v, got %v with room", name, http2, err)
			}
		}
	}
}

func TestAFileIsNoMessageWhateverItsType(t *testing.T) {
	for _, path := range []string{rpc.ContentPath, "/files"} {
		c, r := crowdFor(usualMemory), httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, bytes.NewReader(make([]byte, 2*bulky)))
		r.Header.Set("Content-Type", "application/json")
		c.serve(httptest.NewRecorder(), r, "acme", http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if _, err := io.Copy(io.Discard, r.Body); err != nil || c.requests.Used() != 0 {
				t.Errorf("%s holds %d bytes: %v", path, c.requests.Used(), err)
			}
		}))
	}
}
