package rpc

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
)

// start runs a server that stays open after ctx has ended, and returns its URL and a client with one connection.
func start(ctx context.Context, t *testing.T, h http.Handler) (string, *http.Client) {
	return startWith(ctx, t, h, NewPool)
}

func startWith(ctx context.Context, t *testing.T, h http.Handler, newPool func(Credentials, pki.Role) *Pool) (string, *http.Client) {
	issue := pkitest.Issuer(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(ctx, issue(pki.Worker, "w").ServerTLS(pki.Controller), h)
	t.Cleanup(func() { server.Close() })
	go func() { _ = ServeOn(server, l) }()
	pool := newPool(issue(pki.Controller, "c"), pki.Worker)
	pool.dialer.HTTP2.PingTimeout = time.Minute
	return "https://" + l.Addr().String(), &http.Client{Transport: pool, Timeout: time.Minute}
}

func TestAServerThatIsStoppingGivesNoVerdict(t *testing.T) {
	type empty = emptypb.Empty
	for _, procedure := range []string{"/s/Call", "/s/Stream"} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		mux := http.NewServeMux()
		mux.Handle("/s/Call", connect.NewUnaryHandler("/s/Call", func(ctx context.Context, _ *connect.Request[empty]) (*connect.Response[empty], error) {
			stop()
			return nil, ctx.Err()
		}))
		mux.Handle("/s/Stream", connect.NewServerStreamHandler("/s/Stream", func(_ context.Context, _ *connect.Request[empty], s *connect.ServerStream[empty]) error {
			defer stop()
			return s.Send(&empty{})
		}))
		url, h := start(ctx, t, mux)
		client := connect.NewClient[empty, empty](h, url+procedure)
		var err error
		if procedure == "/s/Call" {
			_, err = client.CallUnary(t.Context(), connect.NewRequest(&empty{}))
		} else if stream, errOpen := client.CallServerStream(t.Context(), connect.NewRequest(&empty{})); errOpen != nil {
			t.Fatal(errOpen)
		} else {
			for stream.Receive() {
			}
			err = stream.Err()
		}
		if !Passing(err) {
			t.Errorf("%s: %v, which no caller repeats", procedure, err)
		}
	}
}

// zeros tells how much of it has been read.
type zeros chan int

func (z zeros) Read(p []byte) (int, error) {
	clear(p)
	select {
	case z <- len(p):
	default:
	}
	return len(p), nil
}

// settle returns once nothing has been read for a while.
func (z zeros) settle() {
	for <-z; ; {
		select {
		case <-z:
		case <-time.After(500 * time.Millisecond):
			return
		}
	}
}

func TestAnUnreadStreamOfANarrowPoolHoldsLittle(t *testing.T) {
	sent := make(chan int64)
	url, client := startWith(t.Context(), t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
		n, _ := io.Copy(w, make(zeros))
		sent <- n
	}), NewNarrowPool)
	res, err := client.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer res.Body.Close()
	if n := <-sent; n > 256<<10 {
		t.Errorf("it has taken %d bytes", n)
	}
}

func TestStalledStreamsHoldUpNoOther(t *testing.T) {
	for way, stalled := range map[string]int{"/up": 2, "/down": 260} {
		source := make(zeros)
		url, client := start(t.Context(), t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/up":
				<-r.Context().Done()
			case "/down":
				_, _ = io.Copy(w, source)
			default:
				body, _ := io.ReadAll(r.Body)
				_, _ = w.Write(body)
			}
		}))
		for range stalled {
			req, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+way, map[string]io.Reader{"/up": source}[way])
			go client.Transport.RoundTrip(req) //nolint:errcheck // Nobody reads it.
		}
		source.settle()
		res, err := client.Post(url, "", strings.NewReader("hello"))
		if err != nil {
			t.Fatalf("beside %s: %v", way, err)
		}
		if got, err := io.ReadAll(res.Body); string(got) != "hello" {
			t.Errorf("beside %s: %q, %v", way, got, err)
		}
		res.Body.Close()
	}
}
