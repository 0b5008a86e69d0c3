package gateway

import (
	"bufio"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

const (
	// idleTimeout is below that of common servers, so that none closes a tunnel just as a request enters it. It counts from
	// the last request: the server counts from its reply, which may then have waited long for a checkpoint or a slow client.
	idleTimeout = 1500 * time.Millisecond
	maxIdle     = 1024
	// yieldAfter is how long a new line may go unanswered before the idle ones to its port are closed.
	yieldAfter = 50 * time.Millisecond
)

// A line is a tunnel that carries HTTP/1.1 requests to a port, one at a time. They all have one sender,
// since what a server sends past a reply cannot be told from the reply to the next request.
// An [http.Transport] would drop the rest of a request once it has the reply, and repeat some requests.
type line struct {
	*tunnel.Pipe
	port   string
	sender sender
	// used says that it has carried a request before.
	used bool
	// awaited says that [gateway.outlast] has been called for it.
	awaited bool
	// asked is when its last request began.
	asked time.Time
	// limit bounds a reply's header.
	limit io.LimitedReader
	in    *bufio.Reader
	// spoke is closed once the actor has sent more than its last reply, or has ended. Until then in is in use.
	spoke chan struct{}
}

// line returns one that is ready for a request.
func (p *place) line(ctx context.Context, port string, from sender) (*line, error) {
	if l := p.idle.take(port, from); l != nil {
		return l, nil
	}
	conn, err := p.open(ctx, port)
	if err != nil {
		return nil, err
	}
	return newLine(conn, port, from), nil
}

func newLine(conn *tunnel.Pipe, port string, from sender) *line {
	l := &line{Pipe: conn, port: port, sender: from, asked: time.Now(), limit: io.LimitedReader{R: conn}}
	l.in = bufio.NewReader(&l.limit)
	l.listen()
	return l
}

func (l *line) listen() {
	spoke := make(chan struct{})
	l.spoke, l.limit.N = spoke, http.DefaultMaxHeaderBytes
	// The next request could take the line before the goroutine has run.
	if l.in.Buffered() > 0 || l.Readable() {
		close(spoke)
		return
	}
	go func() {
		defer close(spoke)
		_, _ = l.in.Peek(1) // The next read fails too.
	}()
}

func (l *line) hasSpoken() bool {
	select {
	case <-l.spoke:
		return true
	default:
		return false
	}
}

// receive returns the reply to r, after it has given each interim one to interim.
func (l *line) receive(r *http.Request, interim func(*http.Response)) (*http.Response, error) {
	<-l.spoke
	for {
		res, err := http.ReadResponse(l.in, r)
		if err != nil || res.StatusCode >= http.StatusOK || res.StatusCode == http.StatusSwitchingProtocols {
			l.limit.N = math.MaxInt64
			return res, err
		}
		l.limit.N = http.DefaultMaxHeaderBytes
		interim(res)
	}
}

// send returns once all of r has been written.
func (l *line) send(r *http.Request) error { return r.Write(unbuffered{l.Pipe}) }

// An unbuffered writer gets each piece of a request's body as it comes, where a plain one would get whole buffers.
type unbuffered struct{ io.Writer }

func (u unbuffered) ReadFrom(r io.Reader) (int64, error) {
	buf := tunnel.Buffers.Get()
	defer tunnel.Buffers.Put(buf)
	return io.CopyBuffer(u.Writer, r, buf)
}

// idleLines are those that wait for a further request. Goroutines may share them.
type idleLines struct {
	mu    sync.Mutex
	lines []*idleLine
}

type idleLine struct {
	*line
	taken chan struct{}
}

// keep closes a line that listens, unless it is taken before it has spoken, its client has gone or idleTimeout has passed.
func (s *idleLines) keep(l *line) {
	s.mu.Lock()
	defer s.mu.Unlock()
	left := idleTimeout - time.Since(l.asked)
	if len(s.lines) >= maxIdle || left <= 0 {
		l.Close()
		return
	}
	l.used = true
	idle, spoke := &idleLine{l, make(chan struct{})}, l.spoke
	s.lines = append(s.lines, idle)
	go func() {
		select {
		case <-idle.taken:
		case <-spoke:
		case <-l.sender.gone:
		case <-time.After(left):
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if i := slices.Index(s.lines, idle); i >= 0 {
			s.lines = slices.Delete(s.lines, i, i+1)
			l.Close()
		}
	}()
}

// take returns a sender's line to a port that was used last, or nil.
func (s *idleLines) take(port string, from sender) *line {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, l := range slices.Backward(s.lines) {
		if l.port == port && l.sender == from && !l.hasSpoken() {
			s.lines = slices.Delete(s.lines, i, i+1)
			close(l.taken)
			l.asked = time.Now()
			return l.line
		}
	}
	return nil
}

// yieldTo closes the idle lines to the port of a new one, unless answered is called soon.
// A server that takes one connection at a time would wait for their end.
func (s *idleLines) yieldTo(l *line) (answered func() bool) {
	if l.used {
		return func() bool { return true }
	}
	return time.AfterFunc(yieldAfter, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lines = slices.DeleteFunc(s.lines, func(idle *idleLine) bool {
			if idle.port == l.port {
				idle.Close() // That ends its listening.
			}
			return idle.port == l.port
		})
	}).Stop
}
