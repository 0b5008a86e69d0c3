package tracee

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/aide"
)

// A port takes requests to the thread that the kernel knows as the tracer.
type port interface {
	// exchange makes a request, which may read and write buf. A refusal is a [unix.Errno].
	exchange(r request, buf []byte) (result int, err error)
}

// A request is one of ptrace's, or one of those below. A buffer takes the place of its data.
type request struct {
	op, tid    int
	addr, data uintptr
}

const (
	// opWait is waitid for tid, with the flags in data.
	opWait = -1 - iota
	// opDivert is PTRACE_SETREGS for the start of injected code, whose last system call returns to addr.
	// The registers in the buffer are followed by those, and the signal mask, that the thread is to go on with.
	// Any options in data are set first.
	opDivert
	// opBegin has the tree's clock offset in addr and its count of filters in data. It returns the tracer's id.
	opBegin
	// opEnd ends the tracer, and has no reply.
	opEnd
)

// A message is five words, for a request and the size of its buffer or for a reply, and then the buffer.
const headerSize, largestBuffer = 5 * 8, 32 << 10

// written returns how much of a buffer of that size a request with that result has written.
func (r request) written(size, result int) int {
	switch r.op {
	case opDivert, unix.PTRACE_SETREGS, unix.PTRACE_SETREGSET, unix.PTRACE_SETSIGMASK:
		return 0
	case unix.PTRACE_GETREGSET:
		return result
	case unix.PTRACE_SECCOMP_GET_FILTER:
		return 8 * result
	}
	return size
}

// A relay is the port to one of the deputy's threads. One goroutine at a time may use it.
type relay struct {
	conn    int
	tid     int // Of that thread.
	message []byte
}

// errNoDeputy is the error of every request once the deputy has died, which frees the tracees.
var errNoDeputy = fmt.Errorf("the process that traces actors has ended: %w", ErrBusy)

// Prepare starts what a stop needs, so that the first one need not wait for it.
func Prepare() error {
	_, err := deputy.Conn(time.Minute)
	return err
}

// dial has the deputy start n tracers for one group.
func dial(n int, o Options) (relays []*relay, err error) {
	conn, err := deputy.Conn(o.Limit)
	if errors.Is(err, aide.ErrStarting) {
		return nil, fmt.Errorf("%w: %w", err, ErrBusy)
	} else if err != nil {
		return nil, err
	}
	var far []int
	for len(relays) < n && err == nil {
		var pair [2]int
		if pair, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0); err == nil {
			relays, far = append(relays, &relay{conn: pair[0]}), append(far, pair[1])
			err = unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 1000})
		}
	}
	if err == nil && aide.SendFDs(conn, far...) != nil {
		err = errNoDeputy
	}
	for _, fd := range far {
		unix.Close(fd)
	}
	for _, r := range relays {
		if err == nil {
			r.tid, err = r.exchange(request{op: opBegin, addr: uintptr(o.ClockOffset), data: uintptr(o.Filters)}, nil)
		}
	}
	if err != nil {
		for _, r := range relays {
			r.end()
		}
		return nil, err
	}
	return relays, nil
}

func (r *relay) send(q request, buf []byte) error {
	r.message = r.message[:0]
	for _, word := range [...]int{q.op, q.tid, int(q.addr), int(q.data), len(buf)} {
		r.message = le.AppendUint64(r.message, uint64(word))
	}
	r.message = append(r.message, buf...)
	size := len(r.message)
	if q.op == unix.PTRACE_GETREGSET || q.op == unix.PTRACE_SECCOMP_GET_FILTER {
		size = headerSize // Their large buffers are only room.
	}
	return send(r.conn, r.message[:size])
}

func (r *relay) exchange(q request, buf []byte) (int, error) {
	if r.send(q, buf) != nil {
		return 0, errNoDeputy
	}
	reply := receiveAtOnce(r.conn, r.message)
	if reply == nil {
		reply = receive(r.conn, r.message)
	}
	if reply == nil {
		return 0, errNoDeputy
	}
	if errno := unix.Errno(le.Uint64(reply[8:])); errno != 0 {
		return 0, errno
	}
	copy(buf, reply[headerSize:])
	return int(le.Uint64(reply)), nil
}

// end has the deputy's thread end, and so let go of whatever it still holds.
func (r *relay) end() {
	_ = r.send(request{op: opEnd}, nil) // It may be gone already.
	unix.Close(r.conn)
}

// receive returns the next message, or nil at the end of the connection.
func receive(conn int, room []byte) []byte {
	for {
		if n, err := unix.Read(conn, room); n >= headerSize {
			return room[:n]
		} else if !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.EAGAIN) {
			return nil
		}
	}
}

// afterRequest lets a test end the tracer at each step in turn.
var afterRequest = func() {}

// ask makes a ptrace request on t's tracer.
func (t *Thread) ask(op int, addr, data uintptr, buf []byte) (int, error) {
	result, err := t.tracer.port.exchange(request{op, t.Tid, addr, data}, buf)
	if afterRequest(); errors.Is(err, errNoDeputy) {
		t.tracer.group.astray.Store(true)
	}
	return result, gone(err)
}

func (t *Thread) ptrace(op int, data uintptr) error {
	_, err := t.ask(op, 0, data, nil)
	return err
}

func (t *Thread) ptraceBuffer(op int, addr uintptr, buf []byte) error {
	_, err := t.ask(op, addr, 0, buf)
	return err
}

// waitEvent returns the thread's latest stop or its end, if any, without blocking.
func waitEvent(p port, tid, flags int) (event, error) {
	var info Siginfo
	_, err := p.exchange(request{op: opWait, tid: tid, data: uintptr(flags | unix.WEXITED | unix.WNOHANG | unix.WALL)}, info[:])
	return event{code: int32(le.Uint32(info[8:])), status: int32(le.Uint32(info[24:]))}, err
}

// peek returns a thread's current stop, or reaps it if it has died.
func peek(p port, tid int) (event, error) {
	e, err := waitEvent(p, tid, unix.WNOWAIT)
	if err == nil && e.isExit() {
		_, err = waitEvent(p, tid, 0)
	}
	return e, err
}
