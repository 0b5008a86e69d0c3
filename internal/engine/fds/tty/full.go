package tty

import (
	"bytes"
	"fmt"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// Input that a full line discipline has no room for waits unprocessed, and the first read would have
// it edited and echoed. So such input is copied from the kernel's memory, and not taken.
//
// A kernel worker moves written bytes from buffers into the line discipline, some time after the write.
// A poll waits for it only while nothing can be read (drivers/tty/n_tty.c), so TIOCINQ may count too few.

// ringSize is that of the line discipline's buffer.
const ringSize = disciplineRoom + 1

type fields struct {
	private, terminal, other, discipline, buffers uint64 // from the master's open file to the slave's input
	head, tail, lineHead, ring, ends, noRoom      uint64 // in the line discipline
	column, lineColumn                            uint64 // there too
	next, written, read, data                     uint64 // in a buffer
	port, lock, stopped                           uint64 // in a terminal
	byCall, status                                uint64 // there too
}

var offsets = sync.OnceValues(func() (at fields, err error) {
	err = kernel.Offsets(map[string]*uint64{
		"file.private_data": &at.private, "tty_file_private.tty": &at.terminal, "tty_struct.link": &at.other,
		"tty_struct.disc_data": &at.discipline, "tty_struct.port": &at.port, "tty_port.buf.head": &at.buffers,
		"tty_struct.flow.stopped": &at.stopped, "tty_port.buf.lock.owner": &at.lock, "n_tty_data.no_room": &at.noRoom,
		"n_tty_data.read_head": &at.head, "n_tty_data.read_tail": &at.tail, "n_tty_data.canon_head": &at.lineHead,
		"n_tty_data.read_buf": &at.ring, "n_tty_data.read_flags": &at.ends,
		"tty_struct.flow.tco_stopped": &at.byCall, "tty_struct.ctrl.pktstatus": &at.status,
		"n_tty_data.column": &at.column, "n_tty_data.canon_column": &at.lineColumn,
		"tty_buffer.next": &at.next, "tty_buffer.commit": &at.written, "tty_buffer.read": &at.read, "tty_buffer.data": &at.data,
	})
	return at, err
})

// terminals returns the addresses of both ends, given the master's descriptor.
func (at fields) terminals(r *kernel.Reader, fd int) (master, slave uint64) {
	master = r.Pointer(r.Pointer(r.File(fd)+at.private) + at.terminal)
	return master, r.Pointer(master + at.other)
}

// A view is what the kernel's memory shows of the bytes that one end of a terminal is to read.
type view struct {
	tail, lineHead, head uint64 // count the bytes that have passed through the ring
	ring, ends           []byte // ends has a bit for each byte of ring that ends a line
	behind               []byte // what the line discipline has not taken
	noRoom               bool   // it has refused more
	stop                 Stop   // of the end's output
	status               byte   // what its master has yet to read in packet mode
}

// look copies a view of tty, and reports whether the kernel's worker has left it alone meanwhile.
// That worker holds the port's lock from before it changes anything until it has advanced in the buffers.
func (at fields) look(r *kernel.Reader, tty uint64) (v view, whole bool) {
	d, port := r.Pointer(tty+at.discipline), r.Pointer(tty+at.port)
	first := r.Pointer(port + at.buffers)
	start := r.Number(first+at.read, 4)
	v.tail, v.lineHead, v.head = r.Pointer(d+at.tail), r.Pointer(d+at.lineHead), r.Pointer(d+at.head)
	v.noRoom, v.status = r.Number(d+at.noRoom, 1) != 0, byte(r.Number(tty+at.status, 1))
	if r.Number(tty+at.byCall, 1) != 0 {
		v.stop = ByCall
	} else if r.Number(tty+at.stopped, 1) != 0 {
		v.stop = ByKey
	}
	if v.head != v.tail {
		v.ring, v.ends = r.Bytes(d+at.ring, ringSize), r.Bytes(d+at.ends, ringSize/8)
	}
	const mostBuffers, largestBuffer = 1 << 12, 1 << 16
	for n, b := 0, first; b != 0; n, b = n+1, r.Pointer(b+at.next) {
		from, to := r.Number(b+at.read, 4), r.Number(b+at.written, 4)
		if n == mostBuffers || to-from >= largestBuffer {
			return v, false
		}
		v.behind = append(v.behind, r.Bytes(b+at.data+from, int(to-from))...)
	}
	return v, r.Pointer(port+at.lock) == 0 && r.Pointer(port+at.buffers) == first && r.Number(first+at.read, 4) == start && r.Err == nil
}

// settle waits until the kernel has moved all the input that it can, and returns a view of it.
// With both, it does the same for the output. The views are nil on a host that does not show its kernel's memory.
func (p Pair) settle(both bool) (input, output *view, err error) {
	at, err := offsets()
	if err != nil {
		return nil, nil, nil
	}
	var r kernel.Reader
	master, slave := at.terminals(&r, p.Master)
	if r.Err != nil {
		return nil, nil, nil
	}
	settled := func(tty uint64) (*view, bool) {
		var r kernel.Reader // One that follows a freed buffer may fail.
		v, whole := at.look(&r, tty)
		return &v, whole && (len(v.behind) == 0 || v.noRoom)
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Microsecond) {
		input, ok := settled(slave)
		if ok && (both || p.Slave >= 0 && !p.canRefill()) { // Only then does the count of output matter.
			output, ok = settled(master)
		}
		if ok {
			return input, output, nil
		}
	}
	return nil, nil, fmt.Errorf("%w: bytes are still on their way in", ErrUnsettled)
}

// copyInput fills in q's input, or returns ErrUnsettled if a refill would differ.
func (v *view) copyInput(q *Queues, canonical bool) error {
	q.Lines, q.Input = nil, nil
	held := v.head - v.tail
	// A line that is too long by itself loses its last keys, and its end takes the ring's spare byte.
	exact := held == disciplineRoom || held < disciplineRoom && len(v.behind) == 0 || canonical && v.lineHead-v.tail == ringSize
	for n := v.tail; n != v.head && exact; n++ {
		i := n % ringSize
		if !canonical || n-v.tail >= v.lineHead-v.tail || v.ends[i/8]>>(i%8)&1 == 0 {
			q.Input = append(q.Input, v.ring[i])
			continue
		}
		// A zero stands for the end-of-file key, which a refill leaves out after a newline.
		// It needs a byte more for any end but these two.
		if v.ring[i] != 0 {
			q.Input, exact = append(q.Input, v.ring[i]), v.ring[i] == '\n' || len(v.behind) == 0 && held+uint64(len(q.Lines))+1 < disciplineRoom
		} else {
			exact = len(v.behind) == 0 || !bytes.HasSuffix(q.Input, []byte("\n"))
		}
		q.Lines, q.Input = append(q.Lines, q.Input), nil
	}
	if !exact {
		return ErrUnsettled
	}
	q.Input = append(q.Input, v.behind...)
	return nil
}
