package inject

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/node/inject/injecttest"
)

const key = "Bearer sk-never-shown"

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A fakeLeader has one grant, and never any news: tests apply those themselves.
type fakeLeader struct {
	mu      sync.Mutex
	grant   *v1.Grant
	failure error
	calls   int
	// during, if set, runs once an answer has been chosen.
	during func()
}

func (l *fakeLeader) GetGrant(context.Context, *connect.Request[v1.GetGrantRequest]) (*connect.Response[v1.Grant], error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	res := connect.NewResponse(l.grant)
	if l.calls++; l.during != nil {
		l.during()
	}
	return res, l.failure
}

func (l *fakeLeader) WatchGrants(ctx context.Context, _ *connect.Request[v1.WatchGrantsRequest]) (*connect.Response[v1.WatchGrantsResponse], error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// A rig is an injector between a client and a server.
type rig struct {
	*Injector
	t      testing.TB
	leader *fakeLeader
	server *injecttest.Server
	// address is where every connection leads.
	address string
	// trusted has the tenant's authority and the server's.
	trusted  *x509.CertPool
	sessions sync.WaitGroup
	mu       sync.Mutex
	links    []*Link
}

func listen(t testing.TB) net.Listener {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp4", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, leader: &fakeLeader{}, server: injecttest.New(t), trusted: x509.NewCertPool()}
	authority, roots := injecttest.NewCertificate(t), x509.NewCertPool()
	private, err := x509.MarshalPKCS8PrivateKey(authority.PrivateKey)
	check(t, err)
	r.leader.grant = &v1.Grant{Tenant: "acme", Certificate: authority.Leaf.Raw, Key: private, Headers: []*v1.GrantedHeader{{Host: "api.example", Header: injecttest.Header, Value: key}}}
	roots.AddCert(r.server.Certificate.Leaf)
	r.trusted.AddCert(r.server.Certificate.Leaf)
	r.trusted.AddCert(authority.Leaf)
	r.Injector, err = New(t.Context(), Config{Leader: r.leader, Rotate: func() {}, Roots: roots})
	check(t, err)
	r.serve(&r.server.Certificate)
	t.Cleanup(r.sessions.Wait)
	return r
}

func (r *rig) serve(certificate *tls.Certificate) {
	l := listen(r.t)
	r.address = l.Addr().String()
	r.server.Serve(r.t, l, certificate)
}

func (r *rig) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	far, err := new(net.Dialer).DialContext(ctx, "tcp4", r.address)
	if err != nil {
		return nil, err
	}
	r.sessions.Add(1)
	link, err := r.Interpose(fair.Lone("actor"), far.(*net.TCPConn), r.sessions.Done)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.links = append(r.links, link)
	return link.Conn, nil
}

func (r *rig) client(h2 bool) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: r.dial, ForceAttemptHTTP2: h2, TLSClientConfig: &tls.Config{RootCAs: r.trusted}}}
}

func (r *rig) open(c *http.Client, method, url string, body io.Reader) *http.Response {
	r.t.Helper()
	req, err := http.NewRequestWithContext(r.t.Context(), method, url, body)
	check(r.t, err)
	res, err := c.Do(req)
	check(r.t, err)
	return res
}

func (r *rig) get(c *http.Client, url string) string {
	r.t.Helper()
	res := r.open(c, http.MethodGet, url, nil)
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	check(r.t, err)
	return fmt.Sprint(res.StatusCode, " ", string(body))
}

// send returns a connection to api.example on which a text has been written.
func (r *rig) send(text string) *tls.Conn {
	r.t.Helper()
	raw, err := r.dial(r.t.Context(), "", "")
	check(r.t, err)
	conn := tls.Client(raw, &tls.Config{RootCAs: r.trusted, ServerName: "api.example"})
	_, err = io.WriteString(conn, text)
	check(r.t, err)
	return conn
}

func (r *rig) wantSeen(at string, want ...string) {
	r.t.Helper()
	if got := r.server.Take(at); !slices.Equal(got, want) {
		r.t.Errorf("%s has had %q, want %q", at, got, want)
	}
}

func bothProtocols(t *testing.T, test func(t *testing.T, r *rig, c *http.Client, proto string)) {
	for proto, h2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2.0": true} {
		t.Run(proto, func(t *testing.T) { r := newRig(t); test(t, r, r.client(h2), proto) })
	}
}

func TestOnlyTheNamedHostGetsTheHeader(t *testing.T) {
	bothProtocols(t, func(t *testing.T, r *rig, c *http.Client, proto string) {
		for _, url := range []string{"https://api.example/a", "https://api.example/redirect?to=https://other.example/b"} {
			if got := r.get(c, url); got != "200 "+proto {
				t.Errorf("%s gives %q", url, got)
			}
		}
		r.wantSeen("api.example/a", key)
		r.wantSeen("other.example/b", "")
	})
}

func TestBodiesStreamBothWays(t *testing.T) {
	bothProtocols(t, func(t *testing.T, r *rig, c *http.Client, _ string) {
		r.server.HandleFunc("/echo", func(w http.ResponseWriter, req *http.Request) {
			_ = http.NewResponseController(w).EnableFullDuplex()
			for lines := bufio.NewScanner(req.Body); lines.Scan(); _ = http.NewResponseController(w).Flush() {
				fmt.Fprintln(w, lines.Text())
			}
		})
		rest, upload := io.Pipe()
		res := r.open(c, http.MethodPost, "https://api.example/echo", io.MultiReader(strings.NewReader("0\n"), rest))
		defer res.Body.Close()
		defer upload.Close()
		for i, lines := 0, bufio.NewScanner(res.Body); i < 3; i++ {
			if !lines.Scan() || lines.Text() != fmt.Sprint(i) {
				t.Fatalf("line %d is %q: %v", i, lines.Text(), lines.Err())
			}
			fmt.Fprintln(upload, i+1)
		}
	})
}

func TestAReplyThatIsCutOffFails(t *testing.T) {
	bothProtocols(t, func(t *testing.T, r *rig, c *http.Client, _ string) {
		r.server.HandleFunc("/cut", func(w http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(w).Flush()
			<-r.server.Go
			panic(http.ErrAbortHandler)
		})
		res := r.open(c, http.MethodPost, "https://api.example/cut", nil)
		defer res.Body.Close()
		close(r.server.Go)
		if _, err := io.ReadAll(res.Body); err == nil {
			t.Error("the reply has ended in good order")
		}
		r.wantSeen("api.example/cut", key)
	})
}

func TestAServerThatIsNotVerifiedGetsNoRequest(t *testing.T) {
	bothProtocols(t, func(t *testing.T, r *rig, c *http.Client, _ string) {
		r.leader.grant.Headers[0].Host = "*.example"
		r.serve(new(injecttest.NewCertificate(t, "api.example")))
		if got := r.get(c, "https://api.example/a"); !strings.HasPrefix(got, "502") || !strings.Contains(got, "unknown authority") {
			t.Errorf("an unknown authority gives %q", got)
		}
		r.serve(&r.server.Certificate)
		if got := r.get(c, "https://lacking.example/a"); !strings.HasPrefix(got, "502") || !strings.Contains(got, "not lacking.example") {
			t.Errorf("another name's certificate gives %q", got)
		}
		r.wantSeen("api.example/a")
		r.wantSeen("lacking.example/a")
	})
}

func TestRequestsForAnotherHostAreRefused(t *testing.T) {
	r := newRig(t)
	for head, status := range map[string]int{
		"GET /a HTTP/1.1\r\nHost: other.example":                    421,
		"GET /a HTTP/1.1\r\nHost: api.example.other.example":        421,
		"GET /a HTTP/1.1\r\nHost: api.example:1.other.example":      421,
		"GET https://other.example/a HTTP/1.1\r\nHost: api.example": 421,
		"GET https:other.example/a HTTP/1.1\r\nHost: api.example":   421,
		"GET /a HTTP/1.0": 421,
		"GET /a HTTP/1.1\r\nHost: api.example\r\nHost: other.example": 400,
		"TRACE /a HTTP/1.1\r\nHost: api.example":                      405,
		"CONNECT api.example:443 HTTP/1.1\r\nHost: api.example":       405,

		"POST /a HTTP/1.1\r\nHost: api.example\r\nContent-Length: 4\r\nTransfer-Encoding: chunked": 400,
		"POST /a HTTP/1.1\r\nHost: api.example\r\nContent-Length: 4\r\nContent-Length: 400":        400,
		"POST /a HTTP/1.1\r\nHost: api.example\r\nContent-Length: +4":                              400,
		"POST /a HTTP/1.1\r\nHost: api.example\r\nContent-Length : 400":                            400,
		"POST /a HTTP/1.1\r\nHost: api.example\r\nA: b\rContent-Length: 400":                       400,
		"POST /a HTTP/1.1\r\nHost: api.example\r\nA: b\r\n Content-Length: 400":                    400,
		"POST /a HTTP/1.0\r\nHost: api.example\r\nTransfer-Encoding: chunked":                      400,
		"GET /a HTTP/1.1 HTTP/1.1\r\nHost: api.example":                                            400,
		"GET https://api.example@other.example/a HTTP/1.1\r\nHost: api.example":                    421,

		"GET https://api.example/b HTTP/1.1\r\nHost: other.example\r\nConnection: Authorization": 200,
	} {
		conn := r.send(head + "\r\n\r\n")
		res, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if check(t, err); res.StatusCode != status {
			t.Errorf("%q gives %s, want %d", head, res.Status, status)
		}
		conn.Close()
		res.Body.Close()
	}
	r.wantSeen("api.example/a")
	r.wantSeen("other.example/a")
	r.wantSeen("api.example/b", key)
}

func TestARequestOutlastsItsClient(t *testing.T) {
	r := newRig(t)
	bodies := make(chan string)
	r.server.HandleFunc("/last", func(_ http.ResponseWriter, req *http.Request) {
		body, _ := io.ReadAll(req.Body)
		bodies <- string(body)
	})
	check(t, r.send("POST /last HTTP/1.1\r\nHost: api.example\r\nContent-Length: 3\r\n\r\nbye").Close())
	if got := <-bodies; got != "bye" {
		t.Errorf("the server has had %q", got)
	}
}

func TestWebSocketsPass(t *testing.T) {
	r := newRig(t)
	dialer := websocket.Dialer{NetDialContext: r.dial, TLSClientConfig: &tls.Config{RootCAs: r.trusted}}
	conn, res, err := dialer.DialContext(t.Context(), "wss://api.example/socket", nil)
	check(t, err)
	defer res.Body.Close()
	defer conn.Close()
	check(t, conn.WriteMessage(websocket.TextMessage, []byte("hello")))
	if _, got, err := conn.ReadMessage(); string(got) != "hello" {
		t.Errorf("the echo is %q: %v", got, err)
	}
	r.wantSeen("api.example/socket", key)
}

func TestOtherProtocolsPassUnchanged(t *testing.T) {
	for _, test := range []struct{ greeting, opening string }{{"SSH-2.0\r\n", "x"}, {"", "x"}, {"", "\x16\x03\x01\x00\x04\x63\x00\x00\x00"}, {"hello", "\x16"}} {
		r, l := newRig(t), listen(t)
		r.address = l.Addr().String()
		conn, err := r.dial(t.Context(), "", "")
		check(t, err)
		far, err := l.Accept()
		check(t, err)
		for _, step := range []struct {
			from, to net.Conn
			text     string
		}{{far, conn, test.greeting}, {conn, far, test.opening}, {far, conn, "reply"}} {
			got := make([]byte, len(step.text))
			_, err = io.WriteString(step.from, step.text)
			check(t, err)
			if _, err := io.ReadFull(step.to, got); string(got) != step.text {
				t.Errorf("%q arrives as %q: %v", step.text, got, err)
			}
		}
		conn.Close()
		far.Close()
	}
}

func TestAnOpenConnectionGetsEachChange(t *testing.T) {
	bothProtocols(t, func(t *testing.T, r *rig, c *http.Client, _ string) {
		change := func(news *v1.WatchGrantsResponse, headers ...*v1.GrantedHeader) string {
			r.leader.grant.Headers = headers
			r.grants.apply(news)
			return r.get(c, "https://api.example/a")
		}
		r.get(c, "https://api.example/a")
		change(&v1.WatchGrantsResponse{Tenants: []string{"acme"}}, &v1.GrantedHeader{Host: "api.example", Header: injecttest.Header, Value: "new"})
		if got := change(&v1.WatchGrantsResponse{Gap: true}, &v1.GrantedHeader{Host: "api.example", Refusal: "gone"}); got != "403 stet: gone\n" {
			t.Errorf("a removal gives %q", got)
		}
		change(&v1.WatchGrantsResponse{ActorIds: []string{"actor"}})
		r.wantSeen("api.example/a", key, "new", "")
	})
}

func TestGrantsOutlastTheLeaderUnlessTheyHaveChanged(t *testing.T) {
	r := newRig(t)
	want := func(when, worker string, calls int, usable bool) {
		t.Helper()
		r.leader.calls = 0
		if _, err := r.grants.get(t.Context(), "actor", worker); (err == nil) != usable || r.leader.calls != calls {
			t.Errorf("%s: %d calls, and %v", when, r.leader.calls, err)
		}
	}
	r.leader.during = func() { r.grants.apply(&v1.WatchGrantsResponse{Tenants: []string{"acme"}}) }
	want("at first", "w1", 1, true)
	r.leader.during = nil
	want("after a change during that fetch", "w1", 1, true)
	r.grants.apply(&v1.WatchGrantsResponse{Tenants: []string{"other"}, ActorIds: []string{"another"}})
	want("after others' changes", "w1", 0, true)

	r.leader.failure = connect.NewError(connect.CodePermissionDenied, errors.New("no"))
	want("for another worker", "w2", 1, false)
	r.leader.failure = connect.NewError(connect.CodeUnavailable, errors.New("away"))
	r.grants.apply(&v1.WatchGrantsResponse{Gap: true})
	want("without a leader", "w1", 1, true)
	want("without a leader, for another worker", "w2", 1, false)

	e := r.grants.entries["actor"]
	if r.grants.heard = time.Now().Add(-rideOut - time.Second); r.grants.usableLocked(e, "") != nil {
		t.Error("a grant is used for ever")
	}
	if r.grants.apply(&v1.WatchGrantsResponse{Tenants: []string{"acme"}}); r.grants.usableLocked(e, "") != nil {
		t.Error("a grant that has changed is used")
	}
}

func TestTheNarrowestHostChoosesTheRules(t *testing.T) {
	g := &grant{}
	for _, host := range []string{"*.b.example", "a.b.example", "*.example", "a.b.example", "*.b.example"} {
		g.headers = append(g.headers, &v1.GrantedHeader{Host: host})
	}
	for name, want := range map[string]string{"a.b.example": "a.b.example a.b.example ", "c.b.example": "*.b.example *.b.example ", "b.example": "*.example ", "example": ""} {
		got := ""
		for _, h := range g.headersFor(name) {
			got += h.Host + " "
		}
		if got != want {
			t.Errorf("%s gets %q, want %q", name, got, want)
		}
	}
}

func TestTheServersConnectionEndsWithTheActors(t *testing.T) {
	bothProtocols(t, func(t *testing.T, r *rig, c *http.Client, _ string) {
		var near net.Conn
		c.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, _ string) (conn net.Conn, err error) {
			near, err = r.dial(ctx, "", "")
			return near, err
		}
		r.server.HandleFunc("/endless", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.Copy(w, rand.Reader) })
		res := r.open(c, http.MethodGet, "https://api.example/endless", nil)
		defer res.Body.Close()
		near.Close()
		r.sessions.Wait()
		if r.links[0].far.SetReadDeadline(time.Time{}) == nil {
			t.Error("the server's connection is open")
		}
	})
}
