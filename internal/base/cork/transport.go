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

// A Transport makes HTTP/1.1 requests in their callers' goroutines. That of net/http passes each through two more, and waking those
// costs more than a small request does. Goroutines may share it.
//
// A request must be harmless to repeat, and have GetBody and its length if it has a body. That is not touched after RoundTrip has returned.
type Transport struct {
	Dial DialFunc
	// MaxIdle bounds the unused connections to each server.
	MaxIdle int

	mu   sync.Mutex
	idle map[string][]*line // the last used last
}

// A line is one connection of a transport.
type line struct {
	net.Conn
	addr    string
	answers *bufio.Reader
	expiry  *time.Timer
}

// RoundTrip implements [http.RoundTripper].
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, addr := req.Context(), req.URL.Host
	if req.URL.Port() == "" {
		addr = net.JoinHostPort(req.URL.Hostname(), req.URL.Scheme)
	}
	if l := t.take(addr); l != nil {
		if resp, err := t.exchange(l, req); err == nil || ctx.Err() != nil {
			return resp, err
		}
		t.closeIdle(func(l *line) bool { return l.addr == addr }) // The server has closed that one, and so most likely the older ones.
	}
	l, err := t.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return t.exchange(l, req)
}

// dial goes on if ctx ends, so that a slow handshake serves a later request.
func (t *Transport) dial(ctx context.Context, addr string) (*line, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var failure error
	dialled := make(chan *line)
	go func() {
		conn, err := t.Dial(context.WithoutCancel(ctx), "tcp", addr)
		if failure = err; err != nil {
			close(dialled)
			return
		}
		l := &line{Conn: conn, addr: addr, answers: bufio.NewReader(conn)}
		l.expiry = time.AfterFunc(idleTime, func() { t.closeIdle(func(other *line) bool { return other == l }) })
		select {
		case dialled <- l:
		case <-ctx.Done():
			t.keep(l)
		}
	}()
	select {
	case l := <-dialled:
		return l, failure
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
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

func (t *Transport) take(addr string) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	idle := t.idle[addr]
	if len(idle) == 0 {
		return nil
	}
	l := idle[len(idle)-1]
	t.idle[addr] = slices.Delete(idle, len(idle)-1, len(idle))
	return l
}

func (t *Transport) keep(l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.idle[l.addr]) >= t.MaxIdle {
		l.close()
		return
	} else if t.idle == nil {
		t.idle = map[string][]*line{}
	}
	l.expiry.Reset(idleTime)
	t.idle[l.addr] = append(t.idle[l.addr], l)
}

// CloseIdleConnections closes those that no request uses.
func (t *Transport) CloseIdleConnections() { t.closeIdle(func(*line) bool { return true }) }

func (t *Transport) closeIdle(picks func(*line) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for addr, idle := range t.idle {
		for _, l := range idle {
			if picks(l) {
				l.close()
			}
		}
		t.idle[addr] = slices.DeleteFunc(idle, picks)
	}
}
