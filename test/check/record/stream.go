package record

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/test/check/history"
)

// The shape of a stream, as witness/streams.c has it.
const (
	echoPort                 = 8081
	streamLength, lineLength = 300, 128
	blockWords               = 512
)

// block returns the nth block of a stream, with a time in its first word.
func block(n int, at time.Duration) []byte {
	b := binary.LittleEndian.AppendUint64(nil, uint64(at))
	for i := 1; i < blockWords; i++ {
		b = binary.LittleEndian.AppendUint64(b, uint64(n*blockWords+i))
	}
	return b
}

// noteStream adds a stream that ended with err, unless the run's end cut it short.
func (r *Recorder) noteStream(ctx context.Context, name string, s history.Stream, err error) {
	if err != nil {
		s.Err, s.Orderly = err.Error(), errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		s.Silent = errors.Is(err, os.ErrDeadlineExceeded)
	}
	r.note(s.Start, func(span history.Span) {
		if a := r.h.Actors[name]; a != nil && ctx.Err() == nil {
			s.Span = span
			a.Streams = append(a.Streams, s)
		}
	})
}

// answerCalls is the outside service's side of the actors' connections.
func (r *Recorder) answerCalls(ctx context.Context, l net.Listener) {
	var calls sync.WaitGroup
	defer calls.Wait()
	defer context.AfterFunc(ctx, func() { l.Close() })()
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		calls.Go(func() { r.answerCall(ctx, conn) })
	}
}

func (r *Recorder) answerCall(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	const handshake = 22 // the type of a TLS record
	start, first := r.Now(), bufio.NewReader(conn)
	_ = conn.SetDeadline(time.Now().Add(callTimeout)) // The read shows any failure.
	if kind, err := first.Peek(1); err != nil {
		tunnel.Abort(conn)
	} else if kind[0] == 't' { // A word. Each line begins with an actor's name, and so with "check".
		word, _ := first.ReadBytes('\n') // A part of one is none.
		r.Hear(history.ByConnection, word)
	} else if kind[0] == handshake {
		r.answerTurns(ctx, tunnel.WithBuffered(conn, first), start)
	} else {
		r.answerLines(ctx, tunnel.WithBuffered(conn, first), start)
	}
}

func (r *Recorder) answerLines(ctx context.Context, conn net.Conn, start time.Duration) {
	var name string
	var err error
	s, line := history.Stream{Span: history.Span{Start: start}, Outbound: true}, make([]byte, lineLength)
	for ; err == nil && s.Bad == ""; s.Blocks++ {
		_ = conn.SetDeadline(time.Now().Add(callTimeout)) // The read shows any failure.
		if _, err = io.ReadFull(conn, line); err != nil {
			break
		}
		var beat history.Beat
		var complaint string
		if _, err := fmt.Sscan(string(line), &name, &beat.Line, &beat.After, &complaint, &beat.Noticed, &beat.From, &beat.Epoch); err != nil || beat.Line != s.Blocks || complaint != "-" {
			s.Bad = fmt.Sprintf("line %d is %q", s.Blocks, bytes.Join(bytes.Fields(bytes.Trim(line, "\x00")), []byte(" ")))
		}
		r.note(0, func(now history.Span) {
			if beat.At, beat.Carried, beat.Stream = now.End, true, s.Start; r.h.Actors[name] != nil && s.Bad == "" {
				r.h.Actors[name].Beats = append(r.h.Actors[name].Beats, beat)
			}
		})
		_, err = conn.Write(block(s.Blocks, beat.At))
	}
	if errors.Is(err, io.EOF) && s.Blocks == streamLength {
		err = nil
	} else {
		tunnel.Abort(conn) // Giving up is no orderly end.
	}
	r.noteStream(ctx, name, s, err)
}

// stream sends blocks through the gateway, a few ahead of their echoes.
func (a *actor) stream(ctx context.Context) {
	const ahead = 8
	limited, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(callTimeout, func() { cancel(os.ErrDeadlineExceeded) })
	defer silence.Stop()
	req, err := http.NewRequestWithContext(limited, http.MethodGet, a.echoURL, nil)
	if err != nil {
		return
	}
	req.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"echo"}}
	s := history.Stream{Span: history.Span{Start: a.r.Now()}}
	res, err := a.r.web.Do(req)
	if err != nil {
		return
	}
	defer res.Body.Close()
	conn, established := res.Body.(io.ReadWriter)
	if !established {
		return
	}
	defer context.AfterFunc(limited, func() { res.Body.Close() })()
	for sent, got := 0, make([]byte, 8*blockWords); err == nil && s.Bad == "" && s.Blocks < streamLength; {
		if silence.Reset(callTimeout); sent < min(s.Blocks+ahead, streamLength) {
			_, err = conn.Write(block(sent, 0))
			sent++
			Sleep(limited, 10*time.Millisecond)
		} else if _, err = io.ReadFull(conn, got); err == nil {
			if !bytes.Equal(got, block(s.Blocks, 0)) {
				s.Bad = fmt.Sprintf("the echo of block %d differs", s.Blocks)
			}
			s.Blocks++
		}
	}
	if err != nil && limited.Err() != nil {
		err = context.Cause(limited)
	}
	a.r.noteStream(ctx, a.name, s, err)
}
