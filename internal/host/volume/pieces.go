package volume

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A piece is an offset, a length and the bytes. The last has the offset endOfPieces, and the text of any error.
const (
	endOfPieces = ^uint64(0)
	headSize    = 16
	// Pieces are gathered, and split, to be sent and stored in about pieceSize at a time.
	pieceSize = 256 << 10
)

var pieceBuffers = sync.Pool{New: func() any { return new([pieceSize]byte) }}

// A sender writes the pieces of one answer. Goroutines may share it.
type sender struct {
	conn *net.UnixConn
	bulk bool

	mu       sync.Mutex
	gathered []byte
}

func newSender(conn *net.UnixConn, bulk bool) *sender {
	if raw, err := conn.SyscallConn(); bulk && err == nil { // With the usual buffer the two ends take turns, which is only slower.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 8*pieceSize) })
	}
	return &sender{conn: conn, bulk: bulk}
}

// send may hold back a small piece of a bulk load until others follow.
func (s *sender) send(p []byte, off uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(s.gathered, off), uint64(len(p)))
	if s.bulk && off != endOfPieces && len(p) < smallRead && len(s.gathered) < pieceSize {
		s.gathered = append(s.gathered, p...)
		return nil
	}
	_, err := (&net.Buffers{s.gathered, p}).WriteTo(s.conn)
	s.gathered = s.gathered[:0]
	return err
}

// eachPiece reads the heads of an answer. It leaves the bytes to read, at most pieceSize at a time.
func eachPiece(in io.Reader, read func(off uint64, n int) error) error {
	for head := make([]byte, headSize); ; {
		if _, err := io.ReadFull(in, head); err != nil {
			return err
		}
		off, left := binary.NativeEndian.Uint64(head), binary.NativeEndian.Uint64(head[8:])
		if off == endOfPieces && left == 0 {
			return nil
		} else if off == endOfPieces {
			problem, _ := io.ReadAll(io.LimitReader(in, int64(left)))
			return errors.New(string(problem))
		}
		for n := uint64(0); left > 0; off, left = off+n, left-n {
			n = min(left, pieceSize)
			if err := read(off, int(n)); err != nil {
				return err
			}
		}
	}
}

// receive passes each piece of an answer to put as soon as it has come.
func receive(in io.Reader, put func([]byte, uint64) error) error {
	buffer := pieceBuffers.Get().(*[pieceSize]byte)
	defer pieceBuffers.Put(buffer)
	return eachPiece(in, func(off uint64, n int) error {
		if _, err := io.ReadFull(in, buffer[:n]); err != nil {
			return err
		}
		return put(buffer[:n], off)
	})
}

// A batch is pieces that lie one after another in a buffer.
type batch struct {
	data   []byte
	places []page.Range
}

// receiveAhead is like receive, but reads on while put runs. A file takes one write at a time, so put sets the pace of a load.
func receiveAhead(in io.Reader, put func([]byte, uint64) error) error {
	const batches, batchSize = 4, 2 * pieceSize
	empty, full := make(chan batch, batches), make(chan batch, batches)
	for range batches {
		empty <- batch{data: make([]byte, 0, batchSize)}
	}
	stored := make(chan error)
	go func() {
		var err error
		for b := range full {
			rest := b.data
			for _, r := range b.places {
				if err == nil {
					err, rest = put(rest[:r.Len()], r.Start), rest[r.Len():]
				}
			}
			empty <- batch{b.data[:0], b.places[:0]}
		}
		stored <- err
	}()
	b, in := <-empty, bufio.NewReaderSize(in, smallRead) // Nothing follows the answer.
	err := eachPiece(in, func(off uint64, n int) error {
		if len(b.data)+n > batchSize {
			full <- b
			b = <-empty
		}
		grown := b.data[:len(b.data)+n]
		if _, err := io.ReadFull(in, grown[len(b.data):]); err != nil {
			return err
		}
		b = batch{grown, append(b.places, page.Range{Start: off, End: off + uint64(n)})}
		return nil
	})
	full <- b
	close(full)
	return errors.Join(err, <-stored)
}
