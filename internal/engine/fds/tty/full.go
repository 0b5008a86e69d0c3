package tty

import (
	"fmt"
	"sync"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// Input that a full line discipline has no room for waits unprocessed, and the first read would have
// it edited and echoed. So such input is copied from the kernel's memory, and not taken.

// ringSize is that of the line discipline's buffer.
const ringSize = disciplineRoom + 1

type fields struct {
	private, terminal, other, discipline, buffers uint64 // from the master's open file to the slave's input
	head, tail, lineHead, ring, ends              uint64 // in the line discipline
	next, written, read, data                     uint64 // in a buffer
	port, stopped                                 uint64 // in a terminal
}

var offsets = sync.OnceValues(func() (at fields, err error) {
	err = kernel.Offsets(map[string]*uint64{
		"file.private_data": &at.private, "tty_file_private.tty": &at.terminal, "tty_struct.link": &at.other,
		"tty_struct.disc_data": &at.discipline, "tty_struct.port": &at.port, "tty_port.buf.head": &at.buffers,
		"tty_struct.flow.stopped": &at.stopped,
		"n_tty_data.read_head":    &at.head, "n_tty_data.read_tail": &at.tail, "n_tty_data.canon_head": &at.lineHead,
		"n_tty_data.read_buf": &at.ring, "n_tty_data.read_flags": &at.ends,
		"tty_buffer.next": &at.next, "tty_buffer.commit": &at.written, "tty_buffer.read": &at.read, "tty_buffer.data": &at.data,
	})
	return at, err
})

func (at fields) slave(r *kernel.Reader, master int) uint64 {
	return r.Pointer(r.Pointer(r.Pointer(r.File(master)+at.private)+at.terminal) + at.other)
}

// flows reports whether the host shows that the terminal's output is not suspended.
func (p Pair) flows() bool {
	var r kernel.Reader
	at, err := offsets()
	return err == nil && r.Number(at.slave(&r, p.Master)+at.stopped, 1) == 0 && r.Err == nil
}

// copyInput fills in q's input, or returns ErrUnsettled.
func (p Pair) copyInput(q *Queues) error {
	at, err := offsets()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnsettled, err)
	}
	var r kernel.Reader
	slave := at.slave(&r, p.Master)
	d := r.Pointer(slave + at.discipline)
	tail, lineHead, head := r.Pointer(d+at.tail), r.Pointer(d+at.lineHead), r.Pointer(d+at.head)
	ring, ends := r.Bytes(d+at.ring, ringSize), r.Bytes(d+at.ends, ringSize/8)
	modes, err := p.modes()
	if err != nil {
		return err
	}
	q.Lines, q.Input = nil, nil
	exact := head-tail <= disciplineRoom
	for n := tail; n != head && exact; n++ {
		i := n % ringSize
		if !canonical(modes) || n-tail >= lineHead-tail || ends[i/8]>>(i%8)&1 == 0 {
			q.Input = append(q.Input, ring[i])
			continue
		}
		// A zero stands for the end-of-file key. A refill needs a byte more for any end but these two.
		if ring[i] != 0 {
			q.Input, exact = append(q.Input, ring[i]), ring[i] == '\n'
		}
		q.Lines, q.Input = append(q.Lines, q.Input), nil
	}
	const mostBuffers, largestBuffer = 1 << 12, 1 << 16
	for n, b := 0, r.Pointer(r.Pointer(slave+at.port)+at.buffers); b != 0 && exact; n, b = n+1, r.Pointer(b+at.next) {
		from, to := r.Number(b+at.read, 4), r.Number(b+at.written, 4)
		// Bytes wait here only behind a full line discipline, unless they are on their way in.
		if exact = n < mostBuffers && to-from < largestBuffer && (from == to || head-tail == disciplineRoom); exact {
			q.Input = append(q.Input, r.Bytes(b+at.data+from, int(to-from))...)
		}
	}
	if !exact || r.Pointer(d+at.head) != head || r.Err != nil {
		return ErrUnsettled
	}
	return nil
}
