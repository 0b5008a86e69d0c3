package relay

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// An http2Call is a connection of Go's client to Go's server, through an egress node.
type http2Call struct {
	*http.ClientConn
	url    string
	egress *egress
	far    *socket
	actor  *corkedConn
}

func callHTTP2(t *testing.T, scheme string, window int, serve http.HandlerFunc) http2Call {
	model := httptest.NewUnstartedServer(serve)
	model.EnableHTTP2, model.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	model.Config.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	if scheme == "https" {
		model.StartTLS()
	} else {
		model.Config.Protocols = new(http.Protocols)
		model.Config.Protocols.SetUnencryptedHTTP2(true)
		model.Start()
	}
	t.Cleanup(model.Close)
	e := &egress{ctx: t.Context(), node: &Node{places: fair.Places{Total: 4}}, actors: map[string]*egressActor{}}
	e.Dial = func(context.Context, netip.AddrPort) (net.Conn, error) {
		return net.Dial("tcp", model.Listener.Addr().String())
	}
	c, err := e.connect(t.Context(), e.dialPlain, tunnel.ErrRefused, "", nil, record{Role: forwarded, Actor: "a", Epoch: 1})
	check(t, err)
	actor := tunnel.NewPipe(t.Context())
	go func() { // Like a worker, it calls again after a stall.
		defer actor.Reset()
		for {
			near, far := net.Pipe()
			select {
			case c.calls <- far:
			case <-c.stopped:
				return
			}
			if err := tunnel.Run(actor.Context(), actor, near, silence); err == nil || errors.Is(err, tunnel.ErrReset) || actor.Context().Err() != nil {
				return
			}
		}
	}()
	corked, transport := &corkedConn{Conn: actor}, model.Client().Transport.(*http.Transport)
	transport.HTTP2, transport.Protocols = &http.HTTP2Config{MaxReceiveBufferPerStream: window}, model.Config.Protocols
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return corked, nil }
	client, err := transport.NewClientConn(t.Context(), scheme, model.Listener.Addr().String())
	check(t, err)
	t.Cleanup(func() { client.Close() })
	return http2Call{client, model.URL, e, c.socket, corked}
}

// A corkedConn can join writes into one.
type corkedConn struct {
	net.Conn
	mu   sync.Mutex
	held *bytes.Buffer
	size uint64
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.size += uint64(len(p)); c.held != nil {
		return c.held.Write(p)
	}
	return c.Conn.Write(p)
}

// cork returns how much has been written.
func (c *corkedConn) cork(on bool) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held != nil {
		_, _ = c.held.WriteTo(c.Conn)
	}
	if c.held = nil; on {
		c.held = new(bytes.Buffer)
	}
	return c.size
}

// The server has used up its window before the further request is made, so nothing arrives while that is held.
func TestARetiringNodeEndsNoReplyWhoseReaderIsBehind(t *testing.T) {
	const window, size = 48 << 10, 200 << 10
	for _, scheme := range []string{"https", "http"} {
		for _, joined := range []bool{false, true} {
			t.Run(fmt.Sprint(scheme, " ", joined), func(t *testing.T) {
				t.Parallel()
				c := callHTTP2(t, scheme, window, func(w http.ResponseWriter, r *http.Request) {
					if r.Method == http.MethodGet {
						_, _ = w.Write(make([]byte, size))
					}
				})
				first, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url, nil)
				res, err := c.RoundTrip(first)
				check(t, err)
				defer res.Body.Close()
				for c.far.received() < window {
					time.Sleep(time.Millisecond)
				}
				c.egress.retiring.Store(new(20 * time.Second))
				c.actor.cork(joined)
				written := make(chan struct{})
				go func() {
					ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { close(written) }})
					further, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(make([]byte, 2000)))
					if res, err := c.RoundTrip(further); err == nil {
						res.Body.Close()
					}
				}()
				<-written
				_, err = io.CopyN(io.Discard, res.Body, window)
				check(t, err)
				c.actor.cork(false)
				_, err = io.CopyN(io.Discard, res.Body, size-window)
				check(t, err)
			})
		}
	}
}

// The request's records arrive together, as a durable actor's do.
func TestARetiringNodeLetsNoHeaderOfARequestGo(t *testing.T) {
	t.Parallel()
	c := callHTTP2(t, "https", 1<<20, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = w.Write(make([]byte, 20<<10))
	})
	post := func(written func()) error {
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { written() }})
		req, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(make([]byte, 2000)))
		res, err := c.RoundTrip(req)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, res.Body)
		return errors.Join(err, res.Body.Close())
	}
	check(t, post(func() {}))
	c.egress.retiring.Store(new(100 * time.Millisecond))
	before := c.actor.cork(true)
	if post(func() { c.actor.cork(false) }) == nil {
		t.Fatal("the further request was answered")
	}
	if _, left := c.far.Offsets(); left != before {
		t.Errorf("%d bytes have left, of which %d are from before the request", left, before)
	}
}

// The upload is of many windows, so the server's updates come between its bytes.
func TestARetiringNodeEndsHTTP2AfterAnUploadAndNotWithinIt(t *testing.T) {
	const size = 2 << 20
	for _, scheme := range []string{"https", "http"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			var node atomic.Pointer[egress] // The race detector sees no order in bytes that a relay has sent.
			var whole atomic.Int32
			c := callHTTP2(t, scheme, 1<<20, func(w http.ResponseWriter, r *http.Request) {
				first, _ := io.CopyN(io.Discard, r.Body, size/4)
				node.Load().retiring.Store(new(100 * time.Millisecond))
				if rest, _ := io.Copy(io.Discard, r.Body); first+rest == size {
					whole.Add(1)
				} else if first > 0 {
					t.Errorf("the server got %d bytes of an upload", first+rest)
				}
				_, _ = w.Write(make([]byte, 20<<10))
			})
			node.Store(c.egress)
			for range 2 {
				upload, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, c.url, bytes.NewReader(make([]byte, size)))
				if res, err := c.RoundTrip(upload); err == nil {
					_, err = io.Copy(io.Discard, res.Body)
					check(t, errors.Join(err, res.Body.Close()))
				}
			}
			if n := whole.Load(); n != 1 {
				t.Errorf("%d uploads have arrived, and not just the one that was under way", n)
			}
		})
	}
}

// Two loops of one client overlap, so that every request begins during a reply. With a small window no instant is safe until one loop has ended.
func TestARetiringNodeEndsNoReplyOfHTTP2(t *testing.T) {
	const pieces, piece, step = 60, 2 << 10, 10 * time.Millisecond
	for _, window := range []int{48 << 10, 4 << 20} {
		t.Run(fmt.Sprint(window), func(t *testing.T) {
			t.Parallel()
			c := callHTTP2(t, "https", window, func(w http.ResponseWriter, r *http.Request) {
				if _, err := io.Copy(io.Discard, r.Body); err != nil {
					return
				}
				for range pieces {
					_, _ = io.CopyN(w, rand.Reader, piece)
					w.(http.Flusher).Flush()
					time.Sleep(step)
				}
			})
			var loops sync.WaitGroup
			for _, turns := range []int{4, 20} {
				halfway := make(chan struct{})
				loops.Go(func() {
					for turn := range turns {
						ask, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.url, strings.NewReader(strings.Repeat(rand.Text(), 80)))
						res, err := c.RoundTrip(ask)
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
			c.egress.retiring.Store(new(2 * time.Second))
			loops.Wait()
		})
	}
}

func readAndReply(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	_, _ = w.Write(make([]byte, 2000))
}

// upload begins one, and tells how it has ended.
func (c http2Call) upload(t *testing.T) (io.WriteCloser, <-chan error) {
	body, w := io.Pipe()
	done := make(chan error, 1)
	go func() {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, c.url, body)
		req.Header.Set("Key", strings.Repeat("~", 150)) // So the header's record is neither an update nor a message.
		res, err := c.RoundTrip(req)
		if err == nil {
			err = res.Body.Close()
		}
		done <- err
	}()
	return w, done
}

func TestARetiringNodeEndsNoSteadyUploadAtAnotherStreamsReply(t *testing.T) {
	t.Parallel()
	answer, pieces := make(chan struct{}), make(chan struct{}, 1<<10)
	c := callHTTP2(t, "https", 1<<20, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			<-answer
		}
		for _, err := io.CopyN(io.Discard, r.Body, 1000); err == nil; _, err = io.CopyN(io.Discard, r.Body, 1000) {
			pieces <- struct{}{}
		}
		readAndReply(w, r)
	})
	body, done := c.upload(t)
	send := func() { _, _ = body.Write(make([]byte, 1000)); time.Sleep(2 * flightSteps * holdStep) }
	go func() {
		defer close(answer)
		for range uploadFlights + 2 {
			time.Sleep(flightSteps * holdStep)
			send()
			<-pieces
		}
	}()
	poll, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url, nil)
	res, err := c.RoundTrip(poll)
	check(t, err)
	_, err = io.Copy(io.Discard, res.Body)
	check(t, errors.Join(err, res.Body.Close()))
	for c.egress.retiring.Store(new(5 * time.Second)); len(pieces) == 0 && len(done) == 0; {
		send()
	}
	check(t, errors.Join(body.Close(), <-done))
}

func TestARetiringNodeLetsNoHeaderGoAheadOfItsBody(t *testing.T) {
	t.Parallel()
	c := callHTTP2(t, "https", 1<<20, readAndReply)
	first, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url, nil)
	res, err := c.RoundTrip(first)
	check(t, err)
	_, err = io.Copy(io.Discard, res.Body)
	check(t, errors.Join(err, res.Body.Close()))
	c.egress.retiring.Store(new(time.Hour))
	before := c.actor.cork(false)
	body, _ := c.upload(t)
	defer body.Close()
	for c.actor.cork(false) == before {
		time.Sleep(time.Millisecond)
	}
	for range 2 {
		time.Sleep(200 * time.Millisecond)
		_, err = body.Write(make([]byte, 2000))
		check(t, err)
	}
	if _, left := c.far.Offsets(); left > before {
		t.Errorf("%d bytes of the request have left", left-before)
	}
}
