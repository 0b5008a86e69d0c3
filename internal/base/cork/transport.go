package cork

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// idleTime is how long a [Transport] keeps a connection that it does not use.
const idleTime = time.Minute

// mostDials bounds its handshakes with one server, so that they cannot add much to an overload. Further requests wait for any connection.
const mostDials = 4

// A Transport makes HTTP/1.1 requests in their callers' goroutines. That of net/http passes each through two more, and waking those
// costs more than a small request does. Goroutines may share it.
//
// A request must be harmless to repeat, and have GetBody and its length if it has a body. That is not touched after RoundTrip has returned.
type Transport struct {
	Dial DialFunc
	// MaxIdle bounds the unused connections to each server.
	MaxIdle int

	mu    sync.Mutex
	pools map[string]*pool
}

// A pool is the way to one server.
type pool struct {
	idle    []*line // the last used last
	dials   int
	waiting []chan offer
}

type offer struct {
	*line
	err error
}

// A line is one connection of a transport.
type line struct {
	net.Conn
	addr    string
	answers *bufio.Reader
	expiry  *time.Timer
	// used says that it has been idle or has answered, so that the server may have closed it.
	used bool
}

// RoundTrip implements [http.RoundTripper].
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, addr := req.Context(), req.URL.Host
	if req.URL.Port() == "" {
		addr = net.JoinHostPort(req.URL.Hostname(), req.URL.Scheme)
	}
	for again := true; ; again = false {
		l, err := t.take(ctx, addr)
		if err != nil {
			return nil, err
		}
		used := l.used
		l.used = true
		if resp, err := t.exchange(l, req); err == nil || ctx.Err() != nil || !used || !again {
			return resp, err
		}
		t.closeIdle(func(l *line) bool { return l.addr == addr }) // The older ones are most likely closed too.
	}
}

// update applies a change to a server's pool, and then serves those who wait.
func (t *Transport) update(addr string, change func(*pool)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pools == nil {
		t.pools = map[string]*pool{}
	}
	if t.pools[addr] == nil {
		t.pools[addr] = &pool{}
	}
	p := t.pools[addr]
	for change(p); len(p.waiting) > 0 && len(p.idle) > 0; p.waiting, p.idle = p.waiting[1:], p.idle[:len(p.idle)-1] {
		p.waiting[0] <- offer{line: p.idle[len(p.idle)-1]}
	}
	if n := len(p.idle); n > t.MaxIdle {
		p.idle[n-1].close()
		p.idle = p.idle[:n-1]
	} else if n > 0 {
		p.idle[n-1].used = true
	}
	for ; p.dials < min(len(p.waiting), mostDials); p.dials++ {
		go t.dial(addr)
	}
}

// dial outlasts the request that has caused it, so that a slow handshake serves a later one.
func (t *Transport) dial(addr string) {
	conn, err := t.Dial(context.Background(), "tcp", addr)
	t.update(addr, func(p *pool) {
		if p.dials--; err != nil {
			for ; len(p.waiting) > p.dials; p.waiting = p.waiting[1:] {
				p.waiting[0] <- offer{err: err}
			}
			return
		}
		l := &line{Conn: conn, addr: addr, answers: bufio.NewReader(conn)}
		l.expiry = time.AfterFunc(idleTime, func() { t.closeIdle(func(other *line) bool { return other == l }) })
		p.idle = append(p.idle, l)
	})
}

func (t *Transport) exchange(l *line, req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	detach := context.AfterFunc(ctx, func() { l.Close() })
	unsent := l.send(req)
	if _, broken := errors.AsType[net.Error](unsent); unsent != nil && !broken { // A server that has refused it early has left its answer.
		l.Close()
	}
	resp, err := http.ReadResponse(l.answers, req)
	if err != nil {
		detach()
		l.close()
		return nil, cmp.Or(context.Cause(ctx), unsent, err)
	}
	body := &answer{ctx: ctx, r: resp.Body, end: func(whole bool) {
		if detach() && whole && unsent == nil && !resp.Close {
			t.keep(l)
		} else {
			l.close()
		}
	}}
	if resp.Body == http.NoBody {
		body.end(true)
	} else {
		resp.Body = body
	}
	return resp, nil
}

// send writes the header together with the start of the body.
func (l *line) send(req *http.Request) error {
	buffer := buffers.Get().(*[chunk + chunk/64]byte)
	defer buffers.Put(buffer)
	first := bytes.NewBuffer(buffer[:0])
	fmt.Fprintf(first, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", req.Method, req.URL.RequestURI(), cmp.Or(req.Host, req.URL.Host), req.ContentLength)
	_ = req.Header.Write(first) // A buffer never fails.
	first.WriteString("\r\n")
	body, err := io.ReadCloser(http.NoBody), error(nil)
	if req.ContentLength > 0 {
		if body, err = req.GetBody(); err != nil {
			return err
		}
	}
	defer body.Close()
	n, err := io.CopyN(first, body, min(req.ContentLength, int64(max(0, chunk-first.Len()))))
	if err == nil {
		_, err = l.Write(first.Bytes())
	}
	if err == nil && n < req.ContentLength {
		_, err = io.Copy(l.Conn, body)
	}
	return err
}

func (l *line) close() {
	l.expiry.Stop()
	l.Close()
}

// An answer is a response's body, which calls end once.
type answer struct {
	ctx  context.Context
	r    io.Reader
	once sync.Once
	end  func(whole bool)
}

func (a *answer) Read(p []byte) (int, error) {
	n, err := a.r.Read(p)
	if errors.Is(err, io.EOF) {
		a.once.Do(func() { a.end(true) })
	} else if err != nil {
		err = cmp.Or(context.Cause(a.ctx), err)
	}
	return n, err
}

func (a *answer) Close() error {
	a.once.Do(func() { a.end(false) })
	return nil
}

func (t *Transport) take(ctx context.Context, addr string) (*line, error) {
	offers := make(chan offer, 1)
	t.update(addr, func(p *pool) { p.waiting = append(p.waiting, offers) })
	var o offer
	select {
	case o = <-offers:
	case <-ctx.Done():
		t.update(addr, func(p *pool) {
			p.waiting = slices.DeleteFunc(p.waiting, func(c chan offer) bool { return c == offers })
		})
		close(offers)
		o = <-offers
	}
	if ctx.Err() == nil {
		return o.line, o.err
	} else if o.line != nil {
		t.keep(o.line)
	}
	return nil, context.Cause(ctx)
}

func (t *Transport) keep(l *line) {
	l.expiry.Reset(idleTime)
	t.update(l.addr, func(p *pool) { p.idle = append(p.idle, l) })
}

// CloseIdleConnections closes those that no request uses.
func (t *Transport) CloseIdleConnections() { t.closeIdle(func(*line) bool { return true }) }

func (t *Transport) closeIdle(picks func(*line) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.pools {
		for _, l := range p.idle {
			if picks(l) {
				l.close()
			}
		}
		p.idle = slices.DeleteFunc(p.idle, picks)
	}
}
