package tracee

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/helper"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

// A port takes requests to the thread that the kernel knows as the tracer.
type port interface {
	// exchange runs operations that fit one message, as [runOperations] does.
	exchange(list []operation)
}

// A request is one of ptrace's, or one of those below. A buffer takes the place of its data.
type request struct {
	op         int
	tid        pidns.HostPID
	addr, data uintptr
}

const (
	// opWait is waitid for tid, with the flags in data.
	opWait = -1 - iota
	// opDivert is PTRACE_SETREGS for the start of injected code, whose last system call returns to addr.
	// The registers in the buffer are followed by those, and the signal mask, that the thread is to go on with.
	// Any options in data are set first.
	opDivert
	// opBegin has the tree's clock offset in addr and its count of filters in data, and its root as tid. It returns the tracer's id.
	opBegin
	// opStake has tid killed if the caller dies, or nothing for 0.
	opStake
	// opPledge adds data, 1 or -1, to the errands that are under way. It comes from those, and has no reply: see [Pledge].
	opPledge
	// opRest readies the only tracer of a group for another, unless it still holds something. It returns 1 if so.
	opRest
	// opEnd ends the tracer, and has no reply.
	opEnd
)

// A message is a list of requests or of their replies. Each has five words, for a request and
// the size of its buffer or for a result and an error, and then what the other side needs of the buffer.
const headerSize, largestBuffer, largestMessage = 5 * 8, 32 << 10, 64 << 10

// read returns how much of a buffer of that size a request reads.
func (r request) read(size int) int {
	switch r.op {
	case unix.PTRACE_GETREGS, unix.PTRACE_GETREGSET, unix.PTRACE_SECCOMP_GET_FILTER:
		return 0
	}
	return size
}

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

// A relay is the port to one of the ptrace server's threads. One goroutine at a time may use it.
type relay struct {
	conn    int
	tid     pidns.HostPID // Of that thread.
	server  *helper.Process
	link    *os.File // The connection that it was started through.
	cpu     int      // That the thread is bound to, or -1.
	message *[largestMessage]byte
}

// empty reports whether it is the zero relay, which leads nowhere yet.
func (r *relay) empty() bool { return r.message == nil }

var messages = sync.Pool{New: func() any { return new([largestMessage]byte) }}

// errNoServer is the error of every request once the ptrace server has died, which frees the tracees.
var errNoServer = fmt.Errorf("the process that traces actors has ended: %w", obstacle.Busy)

// A Tree is what the ptrace server must know in order to release a group by itself.
type Tree struct {
	Root pidns.HostPID
	// ClockOffset is the tree's monotonic clock less the caller's.
	ClockOffset time.Duration
	// Filters is the number of seccomp filters that are not the programs' own.
	Filters int
}

// dial has the ptrace server, which may take up to limit to start, run n tracers for one group.
func dial(server *helper.Process, n int, limit time.Duration, tree Tree) (relays []*relay, err error) {
	conn, err := server.Conn(limit)
	if errors.Is(err, helper.ErrStarting) {
		return nil, fmt.Errorf("%w: %w", err, obstacle.Busy)
	} else if err != nil {
		return nil, err
	}
	if n == 1 {
		relays = takeSpare(conn)
	}
	var far []int
	for len(relays) < n && err == nil {
		var pair [2]int
		if pair, err = unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0); err == nil {
			relays, far = append(relays, &relay{conn: pair[0], server: server, link: conn, cpu: -1, message: messages.Get().(*[largestMessage]byte)}), append(far, pair[1])
			err = errors.Join(unix.SetsockoptTimeval(pair[0], unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Usec: 1000}),
				unix.SetsockoptInt(pair[0], unix.SOL_SOCKET, unix.SO_SNDBUF, largestMessage), // The kernel doubles it.
				unix.SetsockoptInt(pair[1], unix.SOL_SOCKET, unix.SO_SNDBUF, largestMessage))
		}
	}
	if err == nil && len(far) > 0 && helper.SendFDs(conn, far...) != nil {
		err = errNoServer
	}
	for _, fd := range far {
		unix.Close(fd)
	}
	for _, r := range relays {
		if err == nil {
			var tid int
			tid, err = askOne(r, request{op: opBegin, tid: tree.Root, addr: uintptr(tree.ClockOffset), data: uintptr(tree.Filters)}, nil)
			r.tid = pidns.HostPID(tid)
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

// spares are relays to tracers that hold nothing. Starting and ending a thread would cost more than a small stop.
var spares = make(chan *relay, 8)

// takeSpare returns one relay to the ptrace server behind conn, or none.
func takeSpare(conn *os.File) []*relay {
	for {
		select {
		case r := <-spares:
			if r.link == conn {
				return []*relay{r}
			}
			r.end()
		default:
			return nil
		}
	}
}

// retire ends the tracer, or keeps it as a spare if it may be idle and turns out to be.
func (r *relay) retire(idle bool) {
	if r.empty() {
		return
	}
	if idle {
		if rested, _ := askOne(r, request{op: opRest}, nil); rested == 1 { // After an error it is ended.
			select {
			case spares <- r:
				return
			default:
			}
		}
	}
	r.end()
}

// join puts the ptrace server's thread and the caller's, which must be locked, on one processor until leave.
// They take turns, and waking another processor for each would cost more than the request.
// It only saves time, so a refusal is no error.
func (r *relay) join() (leave func()) {
	if r.empty() {
		return func() {}
	}
	var here, anywhere unix.CPUSet
	cpu := currentCPU()
	if here.Set(cpu); cpu != r.cpu {
		_, r.cpu = unix.SchedSetaffinity(int(r.tid), &here), cpu
	}
	if unix.SchedGetaffinity(0, &anywhere) != nil {
		return func() {}
	}
	_ = unix.SchedSetaffinity(0, &here)
	return func() { _ = unix.SchedSetaffinity(0, &anywhere) }
}

func appendHeader(message []byte, words [5]int) []byte {
	for _, word := range words {
		message = le.AppendUint64(message, uint64(word))
	}
	return message
}

func cutHeader(message []byte) (words [5]int, rest []byte) {
	for i := range words {
		words[i] = int(le.Uint64(message[8*i:]))
	}
	return words, message[headerSize:]
}

func appendRequests(message []byte, list []operation) []byte {
	for _, e := range list {
		message = appendHeader(message, [5]int{e.op, int(e.tid), int(e.addr), int(e.data), len(e.buf)})
		message = append(message, e.buf[:e.read(len(e.buf))]...)
	}
	return message
}

// parseRequests appends the operations in a message to list. Their buffers are parts of room.
func parseRequests(list []operation, message, room []byte) []operation {
	for len(message) > 0 {
		w, rest := cutHeader(message)
		e := operation{request: request{w[0], pidns.HostPID(w[1]), uintptr(w[2]), uintptr(w[3])}, buf: room[:w[4]]}
		n := copy(e.buf, rest[:e.read(w[4])])
		list, message, room = append(list, e), rest[n:], room[w[4]:]
	}
	return list
}

func appendReplies(message []byte, list []operation) []byte {
	for _, e := range list {
		if errno, failed := errors.AsType[unix.Errno](e.err); failed {
			message = appendHeader(message, [5]int{0, int(errno)})
		} else {
			message = append(appendHeader(message, [5]int{e.result}), e.buf[:e.written(len(e.buf), e.result)]...)
		}
	}
	return message
}

// Send is the first half of an exchange.
func (r *relay) Send(list []operation) error {
	return send(r.conn, appendRequests(r.message[:0], list))
}

// FD returns the connection. The ptrace server takes its end for the caller's death.
func (r *relay) FD() int { return r.conn }

// tellPledge makes an opPledge request on a copy of a relay's connection.
func tellPledge(conn, change int) {
	message := appendHeader(nil, [5]int{opPledge, 0, 0, change})
	for errors.Is(unix.Send(conn, message, unix.MSG_NOSIGNAL), unix.EINTR) { // A ptrace server that has died kills nothing.
	}
}

func (r *relay) exchange(list []operation) {
	var reply []byte
	if r.Send(list) == nil {
		if reply = receiveAtOnce(r.conn, r.message[:]); reply == nil {
			reply = r.await()
		}
	}
	for i := range list {
		e := &list[i]
		if len(reply) == 0 {
			e.err = errNoServer
			continue
		}
		var w [5]int
		if w, reply = cutHeader(reply); w[1] != 0 {
			e.err = unix.Errno(w[1])
		} else {
			e.result = w[0]
			reply = reply[copy(e.buf, reply[:e.written(len(e.buf), e.result)]):]
		}
	}
}

// serverPatience is how long the ptrace server may leave an exchange unanswered. Its death frees the
// tracees, but may show in every program that is stopped just then, so this is a last resort.
var serverPatience = 3 * time.Second

// A read times out within a few ticks. If it took longer than longestRead, this process stood still, and the ptrace server may have too.
const longestRead = 50 * time.Millisecond

// await returns the reply, or nil at the end of the connection. It kills a ptrace server that takes too long.
func (r *relay) await() []byte {
	for left := serverPatience; left > 0; {
		began := time.Now()
		if reply, again := tryReceive(r.conn, r.message[:]); !again {
			return reply
		}
		if left -= min(time.Since(began), longestRead); left < serverPatience*2/3 {
			abortSeize(r.tid)
		}
	}
	r.killServer(serverPatience)
	return receive(r.conn, r.message[:])
}

func (r *relay) killServer(waited time.Duration) {
	slog.Error("killing the process that traces actors, because it does not answer", "waited", waited)
	r.server.Kill(r.link)
}

// end has the ptrace server's thread end, and so let go of whatever it still holds.
func (r *relay) end() {
	_ = send(r.conn, appendHeader(r.message[:0], [5]int{opEnd})) // It may be gone already.
	unix.Close(r.conn)
	messages.Put(r.message)
}

// receive returns the next message, or nil at the end of the connection.
func receive(conn int, room []byte) []byte {
	for {
		if message, again := tryReceive(conn, room); !again {
			return message
		}
	}
}

// tryReceive is like receive, but reports a timeout or an interruption as again.
func tryReceive(conn int, room []byte) (message []byte, again bool) {
	n, err := unix.Read(conn, room)
	if n >= headerSize {
		return room[:n], false
	}
	return nil, errors.Is(err, unix.EINTR) || errors.Is(err, unix.EAGAIN)
}

// A Client is the ptrace server's end of a [Relay].
type Client struct {
	conn          int
	message, room *[largestMessage]byte
	list          []operation
}

// Accept takes over a connection that [Dial] has sent.
func Accept(conn int) *Client {
	return &Client{conn: conn, message: messages.Get().(*[largestMessage]byte), room: messages.Get().(*[largestMessage]byte)}
}

// Next waits for a message and returns its operations, which last until the next call. It returns nil at the end of the connection.
func (c *Client) Next() []operation {
	got := receive(c.conn, c.message[:])
	if got == nil {
		return nil
	}
	c.list = parseRequests(c.list[:0], got, c.room[:])
	return c.list
}

// Reply sends the outcomes of those operations. If the other end has died, Next tells.
func (c *Client) Reply() { _ = send(c.conn, appendReplies(c.message[:0], c.list)) }

// Close ends the connection.
func (c *Client) Close() {
	unix.Close(c.conn)
	messages.Put(c.message)
	messages.Put(c.room)
}
