package peer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// This file multiplexes calls without a stream over one lasting connection, a channel. With a connection for each, a call that is given up closes its own,
// so a slow store gets slower by handshakes. Each call still passes all of the server's handlers, as a request of its own would.

const (
	// ChannelPath is where a node serves [ServeChannel].
	ChannelPath = "/channel"
	// deadAfter is how long a channel may be silent after a call was given up, which its server confirms at once.
	deadAfter = 2 * time.Second
)

// A message is a call, its answer, or without a path or a status, its end.
type message struct {
	_      struct{} `cbor:",toarray"`
	ID     uint64
	Path   string
	Status int
	Header http.Header
	Body   []byte
}

// A sender writes messages without blocking. Those that gather behind a write share the next.
type sender struct {
	mu      sync.Mutex
	conn    net.Conn // nil until it is open
	queue   []byte
	writing bool
}

func (s *sender) send(m message) {
	data := frame(m)
	s.update(func() { s.queue = append(s.queue, data...) })
}

func (s *sender) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if change(); s.writing || s.conn == nil || len(s.queue) == 0 {
		return
	}
	s.writing = true
	go func() {
		var data []byte
		s.update(func() { data, s.queue = s.queue, nil })
		if _, err := s.conn.Write(data); err != nil {
			s.conn.Close()
		}
		s.update(func() { s.writing = false })
	}()
}

// A channel is the caller's end. It connects when it is needed. The zero value is ready, and goroutines may share it.
type channel struct {
	mu      sync.Mutex
	current *session
}

// A session is one connection of a channel, whose mutex guards it.
type session struct {
	sender
	ctx     context.Context
	end     context.CancelCauseFunc
	serial  uint64
	pending map[uint64]chan message
	// heard counts the messages that have come.
	heard int
}

// roundTrip makes a call on a channel of a link, and again if it has met a connection that had ended unnoticed.
func (m *Mesh) roundTrip(l *link, c *channel, req *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(req.Body) // It is in memory.
	for ctx, again := req.Context(), true; ; again = false {
		s, id, answers := m.enter(l, c)
		s.send(message{ID: id, Path: req.URL.Path, Header: req.Header, Body: body})
		select {
		case a := <-answers:
			return &http.Response{StatusCode: a.Status, Header: a.Header, Body: io.NopCloser(bytes.NewReader(a.Body))}, nil
		case <-s.ctx.Done():
			if !again || id == 1 {
				return nil, context.Cause(s.ctx)
			}
		case <-ctx.Done():
			c.giveUp(s, id, deadAfter+m.excused())
			return nil, context.Cause(ctx)
		}
	}
}

func (m *Mesh) enter(l *link, c *channel) (s *session, id uint64, answers chan message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || c.current.ctx.Err() != nil {
		s := &session{pending: map[uint64]chan message{}}
		s.ctx, s.end = context.WithCancelCause(l.ctx)
		c.current = s
		go func() { s.end(c.run(s, m.cfg.Client, l.to.Addr)) }()
	}
	s, answers = c.current, make(chan message, 1)
	s.serial++
	s.pending[s.serial] = answers
	return s, s.serial, answers
}

var errDead = errors.New("the connection is silent")

func (c *channel) giveUp(s *session, id uint64, patience time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(s.pending, id)
	s.send(message{ID: id})
	heard := s.heard
	time.AfterFunc(patience, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if s.heard == heard {
			s.end(errDead)
		}
	})
}

// run opens a session, and passes on its answers until it fails.
func (c *channel) run(s *session, client *Client, addr string) error {
	conn, err := client.calls.Dial(s.ctx, "tcp", addr)
	if err != nil {
		return err
	}
	context.AfterFunc(s.ctx, func() { conn.Close() })
	if _, err := fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: %s\r\n\r\n", ChannelPath, addr); err != nil {
		return err
	}
	r := bufio.NewReader(conn)
	resp, err := http.ReadResponse(r, nil) //nolint:bodyclose // Its connection is closed.
	if err != nil {
		return err
	} else if resp.StatusCode != http.StatusSwitchingProtocols {
		return failure(resp)
	}
	s.update(func() { s.conn = conn })
	for {
		var a message
		if err := readFrame(r, &a); err != nil {
			return err
		}
		c.mu.Lock()
		if s.heard++; s.pending[a.ID] != nil {
			s.pending[a.ID] <- a
			delete(s.pending, a.ID)
		}
		c.mu.Unlock()
	}
}

// ServeChannel returns the handler that has calls serve each call of a channel.
func ServeChannel(calls http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, outer *http.Request) {
		w.WriteHeader(http.StatusSwitchingProtocols)
		conn, r, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		var serving sync.WaitGroup
		defer serving.Wait()
		open, end := context.WithCancel(outer.Context())
		defer end()
		context.AfterFunc(open, func() { conn.Close() })
		var cancels sync.Map // by ID
		for out := (&sender{conn: conn}); ; {
			var call message
			if readFrame(r, &call) != nil {
				return
			} else if call.Path == "" {
				if cancel, ok := cancels.Load(call.ID); ok {
					cancel.(context.CancelFunc)()
				}
				out.send(call)
				continue
			}
			ctx, cancel := context.WithCancel(open)
			cancels.Store(call.ID, cancel)
			serving.Go(func() {
				defer cancels.Delete(call.ID)
				defer cancel()
				req, a := outer.WithContext(ctx), recorder{message{ID: call.ID, Status: http.StatusOK, Header: http.Header{}}}
				req.URL, req.Header, req.Body = &url.URL{Path: call.Path}, call.Header, io.NopCloser(bytes.NewReader(call.Body))
				calls.ServeHTTP(&a, req)
				out.send(a.answer)
			})
		}
	})
}

// A recorder is the [http.ResponseWriter] of one call of a channel.
type recorder struct{ answer message }

func (r *recorder) Header() http.Header    { return r.answer.Header }
func (r *recorder) WriteHeader(status int) { r.answer.Status = status }

func (r *recorder) Write(p []byte) (int, error) {
	r.answer.Body = append(r.answer.Body, p...)
	return len(p), nil
}
