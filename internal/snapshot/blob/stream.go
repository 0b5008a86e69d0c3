package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/smithy-go"
	"github.com/fxamacker/cbor/v2"
)

const (
	// writeBytes is the size from which one write takes no further commit.
	writeBytes = 256 << 10
	// openTime bounds the opening of a stream, which goes on when its first commits have given up.
	openTime = 10 * time.Second
	// deadAfter is how long a stream may leave all commits unanswered.
	deadAfter = 4 * time.Second
	// StreamIdle is the longest that a client keeps a stream without a commit.
	StreamIdle = time.Minute
)

var (
	errSilent = fmt.Errorf("the store's node is silent: %w", context.DeadlineExceeded)
	errIdle   = errors.New("the stream is idle")

	writeBuffers = sync.Pool{New: func() any { return new([writeBytes]byte) }}
)

// A parcel is one attempt at a commit.
type parcel struct {
	entry    Entry
	deadline time.Time
	result   chan<- commitResult

	// The rest is guarded by the mutex of its endpoint's streams.
	id      uint32
	posted  time.Time
	written bool
	expiry  *time.Timer
}

type commitResult struct {
	from *endpoint
	etag string
	err  error
}

// streams are an endpoint's connections for commits. However slow the store is, there are two at most.
type streams struct {
	mu sync.Mutex
	// express takes the urgent commits while main has packs to send or to hear of. Each is nil until it is needed.
	main, express *stream
}

// A stream is one connection, on which commits are answered in any order. Its endpoint's mutex guards it.
type stream struct {
	e *endpoint
	// conn is nil until the store has accepted the stream.
	conn    io.ReadWriteCloser
	closed  bool
	writing bool
	serial  uint32
	// pending has the unanswered commits, whose packs have packBytes. Queue has those that are yet to be written.
	pending   map[uint32]*parcel
	packBytes int
	queue     []*parcel
	// heard is when the last outcome came, and asked when the first commit after that was posted.
	heard, asked time.Time
	idle         *time.Timer
}

// post sends a commit, and gives it exactly one result, by its deadline.
func (e *endpoint) post(p parcel) {
	e.inFlight.Add(1)
	e.streams.mu.Lock()
	defer e.streams.mu.Unlock()
	slot := &e.streams.main
	if p.entry.Urgent() && *slot != nil && (*slot).packBytes > writeBytes {
		slot = &e.streams.express
	}
	if *slot == nil || (*slot).closed {
		*slot = &stream{e: e, pending: map[uint32]*parcel{}}
		go (*slot).run()
	}
	s := *slot
	s.serial++
	p.id, p.posted = s.serial, time.Now()
	if !s.asked.After(s.heard) {
		s.asked = p.posted
	}
	p.expiry = time.AfterFunc(time.Until(p.deadline), func() { s.expire(&p) })
	s.pending[p.id], s.packBytes, s.queue = &p, s.packBytes+len(p.entry.Pack), append(s.queue, &p)
	s.writeLocked()
}

// run opens the stream, and passes on its outcomes until it fails.
func (s *stream) run() {
	conn, err := s.e.openStream()
	s.e.streams.mu.Lock()
	if err == nil {
		s.conn, s.idle = conn, time.AfterFunc(StreamIdle, s.closeIfIdle)
		s.writeLocked()
	}
	s.e.streams.mu.Unlock()
	for outcomes := cbor.NewDecoder(conn); err == nil; {
		var o Outcome
		if err = outcomes.Decode(&o); err == nil {
			s.hear(o)
		} else {
			err = fmt.Errorf("read the store's answer: %w", err)
		}
	}
	s.close(err)
}

func (s *stream) hear(o Outcome) {
	err := o.err()
	s.e.router.hearSeats(o.Seats)
	s.e.router.bucket.room.hear(o.Room)
	if o.Alert {
		s.e.router.bucket.alerts.Add(1)
	}
	s.e.suspect.Store(ailing(err))
	s.e.streams.mu.Lock()
	defer s.e.streams.mu.Unlock()
	s.heard = time.Now()
	if p := s.pending[o.ID]; p != nil {
		s.answerLocked(p, o.ETag, err)
	}
}

func (s *stream) answerLocked(p *parcel, etag string, err error) {
	if !p.written {
		err = Unsent(err)
	}
	p.expiry.Stop()
	delete(s.pending, p.id)
	s.packBytes -= len(p.entry.Pack)
	s.e.inFlight.Add(-1)
	p.result <- commitResult{s.e, etag, err}
}

// expire gives up a commit. The connection stays unless it has long been silent, so that a stall of the store costs no handshakes.
func (s *stream) expire(p *parcel) {
	s.e.streams.mu.Lock()
	defer s.e.streams.mu.Unlock()
	if s.pending[p.id] == nil {
		return
	}
	if s.heard.Before(p.posted) {
		s.e.suspect.Store(true)
		if s.conn != nil && time.Since(s.asked) >= deadAfter {
			s.closeLocked(errSilent)
			return
		}
	}
	s.answerLocked(p, "", context.DeadlineExceeded)
}

func (s *stream) closeIfIdle() {
	s.e.streams.mu.Lock()
	defer s.e.streams.mu.Unlock()
	if len(s.pending) == 0 && time.Since(s.heard) >= StreamIdle/2 {
		s.closeLocked(errIdle)
	} else if !s.closed {
		s.idle.Reset(StreamIdle / 2)
	}
}

func (s *stream) close(why error) {
	s.e.streams.mu.Lock()
	defer s.e.streams.mu.Unlock()
	s.closeLocked(why)
}

func (s *stream) closeLocked(why error) {
	if s.closed {
		return
	}
	s.closed, s.queue = true, nil
	if s.conn != nil {
		s.idle.Stop()
		s.conn.Close()
	}
	if len(s.pending) > 0 {
		s.e.observe(why)
	}
	for _, p := range s.pending {
		s.answerLocked(p, "", why)
	}
}

// writeLocked sees to it that the queue is written. A lone commit leaves at once, and those that gather behind a write share the next.
func (s *stream) writeLocked() {
	if s.writing || s.conn == nil {
		return
	}
	s.writing = true
	go func() {
		buffer := writeBuffers.Get().(*[writeBytes]byte)
		defer writeBuffers.Put(buffer)
		for batch := s.take(); len(batch) > 0; batch = s.take() {
			var frames net.Buffers
			for _, p := range batch {
				frames = append(frames, p.entry.Frame(p.id)...)
			}
			if _, err := io.CopyBuffer(struct{ io.Writer }{s.conn}, struct{ io.Reader }{&frames}, buffer[:]); err != nil {
				s.close(err)
			}
		}
	}()
}

// take returns the next commits to write. After none, the next needs a new goroutine.
func (s *stream) take() (batch []*parcel) {
	s.e.streams.mu.Lock()
	defer s.e.streams.mu.Unlock()
	for size := 0; len(s.queue) > 0 && size < writeBytes; s.queue = s.queue[1:] {
		if p := s.queue[0]; s.pending[p.id] != nil {
			p.written, batch, size = true, append(batch, p), size+len(p.entry.Data)+len(p.entry.Pack)
		}
	}
	if s.writing = len(batch) > 0; !s.writing {
		s.queue = nil
	}
	return batch
}

func (o Outcome) err() error {
	if o.Code == "" {
		return nil
	}
	err := classify(&smithy.GenericAPIError{Code: o.Code, Message: o.Message})
	if errors.Is(err, ErrNotFound) {
		err = ErrPrecondition
	}
	if o.Unsent {
		return Unsent(err)
	}
	return err
}

func (e *endpoint) openStream() (io.ReadWriteCloser, error) {
	ctx, cancel := timed(context.Background(), openTime)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(e.url, "/")+"/"+*e.router.bucket.name+"?commit", nil)
	if err != nil {
		return nil, err
	}
	if err := e.sign(req); err != nil {
		return nil, err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", StreamProtocol)
	req.Header["Idempotency-Key"] = nil // So net/http repeats it if an idle connection turns out to be dead.
	resp, err := e.router.Do(req)
	if err != nil {
		return nil, err
	}
	if conn, upgraded := resp.Body.(io.ReadWriteCloser); upgraded {
		return conn, nil
	}
	defer resp.Body.Close()
	return nil, e.refusal(resp)
}
