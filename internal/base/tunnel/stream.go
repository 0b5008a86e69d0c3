package tunnel

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/cork"
	"github.com/stet-run/stet/internal/base/timers"
)

// An End is one side of a stream: the bytes that it has to send, and the place for those
// that arrive. It knows both by their offsets in the stream, and is all of that side's state.
type End interface {
	// Offsets returns the offset of the oldest byte that it keeps for sending, and of the next to deliver.
	Offsets() (kept, delivered uint64)
	// Await returns how far there are bytes to send, once that is past offset.
	// After the last it returns io.EOF for an orderly end, and otherwise ErrReset.
	Await(ctx context.Context, offset uint64) (uint64, error)
	// Peek copies bytes that Await has told of. It may copy fewer, or none.
	Peek(p []byte, offset uint64) int
	// Discard forgets the bytes before offset.
	Discard(offset uint64) error
	// Deliver takes all of p, unless it fails. It must not keep p.
	Deliver(ctx context.Context, p []byte) error
	// Finish ends what is delivered, and returns once none of that can be lost. It may be repeated.
	Finish(ctx context.Context) error
	// Flushed says that the peer has delivered all that was sent, and its end. It may be repeated.
	Flushed()
}

var (
	// ErrReset means that the stream has been cut off for good.
	ErrReset = errors.New("the connection was reset")
	// ErrDropped is an ErrReset that a node has chosen, and neither end of the connection.
	ErrDropped = fmt.Errorf("%w by a node that carried it", ErrReset)
	// ErrPaused means that one side has stopped, and expects the stream to carry on later.
	ErrPaused = errors.New("the connection is paused")
)

const (
	// Window is the most that a side sends beyond what the other has delivered.
	Window = 512 << 10
	// An acknowledgment waits for ackDelay to ride on other bytes, unless it is for ackBytes.
	ackDelay, ackBytes = 5 * time.Millisecond, Window / 8
	// On a stream with a silence, one that follows another frame waits until ackGap after that. So a model's tokens do not get one each.
	ackGap = 100 * time.Millisecond
	// lastWords bounds the writing of a session's last frame.
	lastWords = 200 * time.Millisecond
	// brokenFor is how long a side goes on sending once it can deliver no more.
	brokenFor = 2 * time.Second
	// halfOpenStep is how often a side that has ended is asked whether it is still there.
	halfOpenStep = 30 * time.Second
)

// A frame is a kind, flags, the offset of its bytes or end, how far its sender has delivered, and a length.
const (
	headerSize = 1 + 1 + 8 + 8 + 4
	maxPayload = 128 << 10
)

// The kinds of frame.
const (
	kindData byte = iota // perhaps with no bytes
	kindEnd
	kindReset
	kindPause
	kindRewind // asks for the bytes from its offset again
	kindCover  // to an anchor, says that a commit holds the input before its offset; from one, asks for a commit
)

const (
	// flagFinished says that the frame's sender has delivered the end of the stream.
	flagFinished = 1 << iota
	// flagRewinds says that it knows kindRewind.
	flagRewinds
	// flagRetain and flagDurable are a worker's Mode, and flagAnchors marks an Anchor. Each says that it knows kindCover.
	flagRetain
	flagDurable
	flagAnchors
	// flagHolds, on a frame with bytes, is [Answers.Holds].
	flagHolds
	// flagDropped makes a reset an ErrDropped.
	flagDropped
)

var frames = sync.Pool{New: func() any { return new([headerSize + maxPayload]byte) }}

// Run carries a stream between an End and its peer over conn, which it closes.
//
// It returns nil once both directions have ended in good order, and ErrReset if either side
// has cut them off. After any other error a later Run carries on where this one stopped, in any
// process that has the End. If ctx ends with ErrReset or ErrPaused as its cause, the peer is told.
//
// With a silence above zero, a peer that is not heard for that long has failed. Both sides must give the same.
func Run(ctx context.Context, end End, conn net.Conn, silence time.Duration) error {
	return (&session{end: end, conn: conn, silence: silence}).run(ctx)
}

// ErrUnheard is an ErrReset of which the peer may not know.
var ErrUnheard = fmt.Errorf("%w, and the peer has not answered that", ErrReset)

// RunHeard is Run with no silence. It gives the peer a moment to answer a reset with its own, and otherwise returns ErrUnheard.
func RunHeard(ctx context.Context, end End, conn net.Conn) error {
	s := &session{end: end, conn: conn, deaf: make(chan struct{})}
	err := s.run(ctx)
	if errors.Is(err, ErrReset) && !s.peerReset {
		return ErrUnheard
	}
	return err
}

func (s *session) run(ctx context.Context) error {
	end, conn := s.end, s.conn
	s.acks, s.arrivals, s.caughtUp = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	s.ctx, s.stop = context.WithCancelCause(context.WithValue(ctx, sessionKey{}, s))
	s.acked, s.received = end.Offsets()
	s.out = cork.Writer(conn)
	s.covering, _ = end.(covering)
	s.backlog, _ = ctx.Value(backlogKey{}).(backlog)
	s.answers, _ = ctx.Value(answersKey{}).(Answers)
	s.mu.Lock()
	s.ackTimer = time.AfterFunc(ackDelay, s.acknowledge)
	s.mu.Unlock()
	s.holder = enter(ctx, s.undelivered, s.shed)
	defer s.holder.leave()
	s.parts.Go(func() {
		if s.stop(s.receive()); s.deaf != nil {
			close(s.deaf)
		}
	})
	s.parts.Go(func() { s.stop(s.send()) })
	s.parts.Go(s.deliver)
	<-s.ctx.Done()
	err := context.Cause(s.ctx)
	_ = conn.SetWriteDeadline(time.Now().Add(lastWords)) // A conn that is closed fails the write too.
	told := errors.Is(err, errFinished)
	switch {
	case errors.Is(err, ErrReset):
		told = s.write(kindReset, 0, nil) == nil // A peer that misses it finds the stream gone.
		if told && s.deaf != nil {
			select {
			case <-s.deaf:
			case <-time.After(lastWords):
			}
		}
	case errors.Is(err, ErrPaused):
		_ = s.write(kindPause, 0, nil) // A peer that misses it waits less long.
	}
	hangUp(conn, told)
	s.parts.Wait()
	s.ackTimer.Stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backlog.end()
	if s.finished && s.peerFinished {
		return nil
	}
	return err
}

// Refuse resets a stream that has not been run, and closes conn.
func Refuse(conn net.Conn) {
	_ = conn.SetWriteDeadline(time.Now().Add(lastWords))                        // A conn that is closed fails the write too.
	_, _ = conn.Write(append([]byte{kindReset}, make([]byte, headerSize-1)...)) // A peer that misses it waits in vain.
	Innermost(conn).Close()
}

// A session is one Run.
type session struct {
	ctx     context.Context
	stop    context.CancelCauseFunc
	end     End
	conn    net.Conn
	out     io.Writer
	silence time.Duration
	answers Answers
	// acks wakes send, arrivals deliver, and caughtUp receive.
	acks, arrivals, caughtUp chan struct{}
	ackTimer                 *time.Timer
	holder                   *holder
	// deaf, unless nil, is closed when receive has returned. That sets peerReset.
	deaf      chan struct{}
	peerReset bool
	// covering is the End, if it is one. Only receive uses covers, which says that the peer is one too.
	covering covering
	covers   bool
	// taken has the chunks that follow the one in a Deliver, and are no longer in arrived. Only deliver uses it.
	taken [][]byte

	parts   sync.WaitGroup
	writing sync.Mutex // Taken before mu.

	mu                    sync.Mutex
	acked, received, told uint64
	toldAt                time.Time
	arrived               [][]byte // Received and not yet delivered.
	backlog               backlog
	endArrived            bool
	// missing says that bytes were passed over, and have yet to come again.
	missing bool
	// rewind ends the present round of sending, after which the next begins at again.
	rewind context.CancelFunc
	again  uint64
	// finished says that the peer's end has been delivered here, and peerFinished that ours has there.
	finished, peerFinished, toldFinished bool
	ackDue, broken                       bool
}

type sessionKey struct{}

// Following returns, within a Deliver and for its context, a copy of what has arrived behind its bytes, less the first skip.
func Following(ctx context.Context, skip int) (rest []byte) {
	s := ctx.Value(sessionKey{}).(*session)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, chunk := range slices.Concat(s.taken, s.arrived) {
		n := min(skip, len(chunk))
		rest, skip = append(rest, chunk[n:]...), skip-n
	}
	return rest
}

func (s *session) undelivered() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, delivered := s.end.Offsets()
	return int(s.received - delivered)
}

// shed resets the stream. A pipe gives up its bytes too, which would otherwise take the room of streams that go on.
func (s *session) shed() {
	s.stop(errNoRoom)
	end := s.end
	if a, ok := end.(*Anchor); ok {
		end = a.far
	}
	if p, ok := end.(*Pipe); ok {
		p.drop()
	}
}

var errFinished = errors.New("both directions have ended")

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// write sends a frame. Unless it is nil, the buffer has room for the header in front of its bytes.
func (s *session) write(kind byte, offset uint64, buffer []byte) error {
	if buffer == nil {
		buffer = make([]byte, headerSize)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	_, delivered := s.end.Offsets()
	finished := s.finished
	s.told, s.toldAt, s.ackDue = delivered, time.Now(), false
	if s.silence > 0 && s.ctx.Err() == nil {
		s.ackTimer.Reset(s.silence / 4)
	} else {
		s.ackTimer.Stop()
	}
	s.mu.Unlock()
	buffer[0], buffer[1] = kind, flagRewinds
	if s.covering != nil {
		buffer[1] |= s.covering.flags()
	}
	if finished {
		buffer[1] |= flagFinished
	}
	if len(buffer) > headerSize && s.answers.Holds != nil && s.answers.Holds() {
		buffer[1] |= flagHolds
	}
	if kind == kindReset && errors.Is(context.Cause(s.ctx), ErrDropped) {
		buffer[1] |= flagDropped
	}
	binary.BigEndian.PutUint64(buffer[2:], offset)
	binary.BigEndian.PutUint64(buffer[10:], delivered)
	binary.BigEndian.PutUint32(buffer[18:], uint32(len(buffer)-headerSize))
	_, err := s.out.Write(buffer)
	if finished {
		s.mu.Lock()
		s.toldFinished = true
		s.mu.Unlock()
		signal(s.acks)
	}
	return err
}

// acknowledge ignores a failure: receive meets it too, after whatever the peer said last.
func (s *session) acknowledge() { _ = s.write(kindData, 0, nil) }

// await returns once ready, which it calls with mu held, reports true.
func (s *session) await(ctx context.Context, news chan struct{}, ready func() bool) error {
	for {
		s.mu.Lock()
		done := ready()
		s.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-news:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// send returns why the session should end.
func (s *session) send() error {
	for narrow := uint64(0); ; narrow = narrowFor {
		round, rewind := context.WithCancel(s.ctx)
		s.mu.Lock()
		from := s.again
		s.rewind = rewind
		s.mu.Unlock()
		if err := s.sendFrom(round, from, from+narrow); round.Err() == nil || s.ctx.Err() != nil {
			return err
		}
	}
}

// sendFrom has one round. Its window is narrow until the peer has delivered up to wide.
func (s *session) sendFrom(ctx context.Context, sent, wide uint64) error {
	var limit uint64
	room := func() bool {
		if sent, limit = max(sent, s.acked), s.acked+Window; s.acked < wide {
			limit = s.acked + freeBacklog
		}
		return sent < limit
	}
	for {
		if err := s.await(ctx, s.acks, room); err != nil {
			return err
		}
		available, err := s.end.Await(ctx, sent)
		if errors.Is(err, ErrReset) { // The bytes before it are still owed.
			return errors.Join(err, s.await(ctx, s.acks, func() bool { return s.acked >= sent }))
		} else if errors.Is(err, io.EOF) {
			return s.sendEnd(ctx, max(sent, available))
		} else if err != nil {
			return err
		}
		buffer := frames.Get().(*[headerSize + maxPayload]byte)
		n := s.end.Peek(buffer[headerSize:][:min(available-sent, limit-sent, maxPayload)], sent)
		if n == 0 {
			time.Sleep(time.Millisecond) // An acknowledgment is on its way.
		} else if err = s.write(kindData, sent, buffer[:headerSize+n]); err != nil {
			<-s.ctx.Done() // See acknowledge.
		}
		frames.Put(buffer)
		if sent += uint64(n); ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}

func (s *session) sendEnd(ctx context.Context, offset uint64) error {
	_ = s.write(kindEnd, offset, nil) // See acknowledge.
	s.parts.Go(func() { s.watchHalfOpen(ctx, offset) })
	broken := false
	if err := s.await(ctx, s.acks, func() bool { broken = s.broken; return s.peerFinished && (s.toldFinished || broken) }); err != nil {
		return err
	}
	if broken {
		return ErrReset
	}
	return errFinished
}

// watchHalfOpen ends a stream whose own side has gone for good, while the peer neither sends nor ends.
func (s *session) watchHalfOpen(ctx context.Context, end uint64) {
	for timers.Sleep(ctx, halfOpenStep) == nil {
		s.mu.Lock()
		flushed := s.peerFinished
		s.mu.Unlock()
		if !flushed { // The peer may yet ask for another round.
			continue
		}
		if _, err := s.end.Await(ctx, end); errors.Is(err, ErrReset) {
			s.stop(err)
		}
	}
}

// receive waits only for the peer, so that no frame is held up behind another, unless its backlog lacks a place and the peer cannot rewind.
func (s *session) receive() error {
	r := bufio.NewReaderSize(s.conn, 1<<10)
	for header := make([]byte, headerSize); ; {
		if err := s.hear(r, header); err != nil {
			return err
		}
		length := binary.BigEndian.Uint32(header[18:])
		if length > maxPayload {
			return fmt.Errorf("%w: a frame of %d bytes", ErrReset, length)
		}
		rewinds := header[1]&flagRewinds != 0
		var data []byte
		if length > 0 {
			if !rewinds {
				if err := s.awaitRoom(); err != nil {
					return err
				}
			}
			s.holder.grows(int(length))
			data = newChunk(int(length))
			if err := s.hear(r, data); err != nil {
				return err
			}
		}
		if rewinds && header[0] <= kindEnd && !s.takes(binary.BigEndian.Uint64(header[2:]), uint64(length)) {
			header[0], data = kindData, nil // Its acknowledgment still counts.
			binary.BigEndian.PutUint64(header[2:], 0)
		}
		if err := s.heed(header, data); err != nil {
			return err
		}
	}
}

// hear fills p, unless the peer is silent for too long. Its error is never io.EOF: an End's waits
// return the cause of the session's end, and from them io.EOF means the orderly end of the stream.
func (s *session) hear(r io.Reader, p []byte) error {
	if s.silence > 0 {
		_ = s.conn.SetReadDeadline(time.Now().Add(s.silence)) // A conn that is closed fails the read too.
	}
	_, err := io.ReadFull(r, p)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("hear the peer: %w", err)
	}
	return nil
}

func (s *session) heed(header, data []byte) error {
	kind, offset, acked := header[0], binary.BigEndian.Uint64(header[2:]), binary.BigEndian.Uint64(header[10:])
	if s.peerReset = kind == kindReset; s.peerReset && header[1]&flagDropped != 0 {
		return ErrDropped
	} else if s.peerReset {
		return ErrReset
	}
	s.heedFlags(header[1])
	if err := s.end.Discard(acked); err != nil {
		return fmt.Errorf("%w: %w", ErrReset, err)
	}
	if kind == kindCover && s.covers {
		s.covering.cover(offset)
		kind, offset = kindData, 0
	}
	finished := header[1]&flagFinished != 0
	if finished {
		s.end.Flushed()
	}
	if s.answers.Answered != nil && (finished || len(data) > 0 && header[1]&flagHolds == 0) {
		s.answers.Answered(acked)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if acked > s.acked || finished {
		s.acked, s.peerFinished = max(s.acked, acked), s.peerFinished || finished
		signal(s.acks)
	}
	_, delivered := s.end.Offsets()
	switch past := offset + uint64(len(data)); {
	case kind == kindPause:
		return ErrPaused
	case kind == kindRewind && s.rewind != nil && offset <= s.acked+Window:
		s.again = offset
		s.rewind()
		return nil
	case kind > kindPause || offset > s.received || kind == kindEnd && offset != s.received || past > delivered+Window:
		return fmt.Errorf("%w: a frame of kind %d at offset %d, after %d bytes", ErrReset, kind, offset, s.received)
	case kind == kindEnd:
		s.endArrived = true
	case past <= s.received: // An earlier session has brought these.
		return nil
	default:
		s.arrived, s.received = appendChunk(s.arrived, data[s.received-offset:]), past
	}
	signal(s.arrivals)
	return nil
}

func (s *session) deliver() {
	for ended := false; !ended; {
		var chunks [][]byte
		err := s.await(s.ctx, s.arrivals, func() bool {
			chunks, s.arrived, ended = s.arrived, nil, s.endArrived
			return chunks != nil || ended
		})
		for i := 0; err == nil && i < len(chunks); i++ {
			s.taken = chunks[i+1:]
			if err = s.end.Deliver(s.ctx, chunks[i]); err == nil {
				s.delivered()
				freeChunk(chunks[i])
			}
		}
		if s.taken = nil; err == nil && ended {
			err = s.end.Finish(s.ctx)
		}
		if err != nil {
			s.cannotDeliver(err)
			return
		}
	}
	s.mu.Lock()
	s.finished = true
	s.mu.Unlock()
	s.acknowledge()
}

func (s *session) delivered() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, delivered := s.end.Offsets()
	if s.received-delivered <= freeBacklog {
		s.backlog.end()
		signal(s.caughtUp)
	}
	if delivered-s.told >= ackBytes {
		s.ackTimer.Reset(0)
	} else if !s.ackDue && s.silence > 0 {
		s.ackTimer.Reset(max(ackDelay, min(ackGap, s.silence/4)-time.Since(s.toldAt)))
	} else if !s.ackDue {
		s.ackTimer.Reset(ackDelay)
	}
	s.ackDue = true
}

func (s *session) cannotDeliver(err error) {
	if errors.Is(err, ErrReset) {
		s.mu.Lock()
		s.broken = true
		s.mu.Unlock()
		signal(s.acks)
		select {
		case <-time.After(brokenFor):
		case <-s.ctx.Done():
		}
	}
	s.stop(err)
}
