package gateway

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func cleartextHTTP2(http1 bool) *http.Protocols {
	p := new(http.Protocols)
	p.SetUnencryptedHTTP2(true)
	p.SetHTTP1(http1)
	return p
}

// frontBoth returns the URL of a port at an address, and a client that speaks HTTP/2 to its gateway.
func frontBoth(t *testing.T, address string) (string, *http.Client) {
	gateway := front(t, address)
	gateway.Config.Protocols = cleartextHTTP2(true)
	gateway.Start()
	client := &http.Client{Transport: &http.Transport{Protocols: cleartextHTTP2(false)}}
	t.Cleanup(client.CloseIdleConnections)
	return published.URL(gateway.URL), client
}

// onlyHTTP2 serves a connection as gRPC does. It echoes each request as that arrives, and adds trailers.
func onlyHTTP2(conn net.Conn) {
	//nolint:staticcheck // Net/http's own server reads the preface before it sends its settings.
	new(http2.Server).ServeConn(settled{conn, new(sync.Once), make(chan struct{})}, &http2.ServeConnOpts{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for buf, err := make([]byte, 1<<16), error(nil); err == nil; {
			w.(http.Flusher).Flush()
			var n int
			n, err = r.Body.Read(buf)
			_, _ = w.Write(buf[:n])
		}
		w.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
		w.Header().Set(http.TrailerPrefix+"Set-Cookie", "a=b")
	})})
	_, _ = io.Copy(io.Discard, conn)
}

// A settled connection is read only once it has been written, and is left open.
type settled struct {
	net.Conn
	once    *sync.Once
	written chan struct{}
}

func (s settled) Read(p []byte) (int, error) { <-s.written; return s.Conn.Read(p) }
func (s settled) Close() error               { return s.Conn.(*net.TCPConn).CloseWrite() }
func (s settled) Write(p []byte) (int, error) {
	defer s.once.Do(func() { close(s.written) })
	return s.Conn.Write(p)
}

func expectEcho(t *testing.T, res *http.Response, want []byte) {
	t.Helper()
	if got, err := io.ReadAll(res.Body); err != nil || !bytes.Equal(got, want) || fmt.Sprint(res.Trailer) != "map[Grpc-Status:[0]]" {
		t.Errorf("%s: %.80q, %v, and the trailer %v", res.Status, got, err, res.Trailer)
	}
}

func TestStreamsOfHTTP2ShareAConnectionThatEndsWhenIdle(t *testing.T) {
	var conns atomic.Int64
	ended := make(chan bool, 20)
	url, client := frontBoth(t, listen(t, func(conn net.Conn) { conns.Add(1); onlyHTTP2(conn); ended <- true }))
	var streams sync.WaitGroup
	all := make(chan struct{})
	for range cap(ended) {
		body, w := io.Pipe()
		res, err := client.Post(url, "application/grpc", body) //nolint:bodyclose // It is deferred.
		if err != nil {
			t.Fatal(err)
		}
		defer res.Body.Close()
		streams.Go(func() {
			<-all
			for range 3 {
				word := rand.Text()
				fmt.Fprint(w, word)
				if got, err := io.ReadAll(io.LimitReader(res.Body, int64(len(word)))); string(got) != word {
					t.Errorf("got %q and %v, want %q", got, err, word)
				}
			}
			bulk := bytes.Repeat([]byte(rand.Text()), 50_000)
			go func() { _, _ = w.Write(bulk); w.Close() }()
			expectEcho(t, res, bulk)
		})
	}
	close(all)
	streams.Wait()
	if <-ended; conns.Load() != 1 {
		t.Errorf("they took %d connections", conns.Load())
	}
}

// Reservations beyond the limit would wait for each other.
func TestATrunkIsOfferedOnlyOnceItKnowsTheServersLimit(t *testing.T) {
	t.Parallel()
	const limit = 4
	_, p := gatewayTo(t, workerOf(t, listen(t, func(conn net.Conn) {
		var frame bytes.Buffer
		_ = http2.NewFramer(&frame, nil).WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: limit})
		_, _ = conn.Write(frame.Next(frame.Len() - 1))
		time.Sleep(100 * time.Millisecond) // A gateway that does not wait is done by then.
		_, _ = frame.WriteTo(conn)
		_, _ = io.Copy(io.Discard, conn)
	})))
	conn, err := p.reserve(t.Context(), trunk{port: portOf(published), window: narrowWindow})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if left := conn.Available(); left != limit-1 {
		t.Errorf("it offers %d more streams", left)
	}
}

func TestAClientOfHTTP1ReachesAServerOfHTTP2(t *testing.T) {
	for _, size := range []int{0, 10, maxKept} {
		url, _ := frontBoth(t, listen(t, onlyHTTP2))
		for _, size := range []int{size, 8 * maxKept} { // The second finds the protocol known.
			want := make([]byte, size)
			_, _ = rand.Read(want)
			res, err := http.Post(url, "", bytes.NewReader(want))
			if err != nil {
				t.Fatal(err)
			}
			expectEcho(t, res, want)
			res.Body.Close()
		}
	}
}

func TestAClientOfHTTP2ReachesAServerOfHTTP1(t *testing.T) {
	var seen []string
	var mu sync.Mutex
	actor := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if seen = append(seen, r.Method); r.Method == http.MethodPost {
			body, _ := io.ReadAll(r.Body)
			seen = append(seen, string(body))
		}
	}))
	t.Cleanup(actor.Close)
	url, client := frontBoth(t, actor.Listener.Addr().String())
	for _, body := range []string{"one", "two"} {
		res, err := client.Post(url, "", strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		res.Body.Close()
	}
	mu.Lock()
	defer mu.Unlock()
	if got := strings.Join(seen, " "); got != "PRI POST one POST two" {
		t.Error("the actor has seen ", got)
	}
}
