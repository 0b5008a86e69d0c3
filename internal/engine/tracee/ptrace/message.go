package ptrace

import (
	"errors"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// A message is a list of requests or of their replies. Each has five words, for a request and
// the size of its buffer or for a result and an error, and then what the other side needs of the buffer.
const HeaderSize, LargestBuffer, LargestMessage = 5 * 8, 32 << 10, 64 << 10

// read returns how much of a buffer of that size a request reads.
func (r Request) read(size int) int {
	switch r.Op {
	case OpRead, unix.PTRACE_GETREGS, unix.PTRACE_GETREGSET, unix.PTRACE_SECCOMP_GET_FILTER:
		return 0
	}
	return size
}

// written returns how much of a buffer of that size a request with that result has written.
func (r Request) written(size, result int) int {
	switch r.Op {
	case OpWrite, OpDivert, unix.PTRACE_SETREGS, unix.PTRACE_SETREGSET, unix.PTRACE_SETSIGMASK:
		return 0
	case OpRead, unix.PTRACE_GETREGSET:
		return result
	case unix.PTRACE_SECCOMP_GET_FILTER:
		return 8 * result
	}
	return size
}

// Messages pools buffers of the type *[LargestMessage]byte.
var Messages = sync.Pool{New: func() any { return new([LargestMessage]byte) }}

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
	return words, message[HeaderSize:]
}

func appendRequests(message []byte, list []Operation) []byte {
	for _, e := range list {
		message = appendHeader(message, [5]int{e.Op, int(e.Tid), int(e.Addr), int(e.Data), len(e.Buf)})
		message = append(message, e.Buf[:e.read(len(e.Buf))]...)
	}
	return message
}

// parseRequests appends the operations in a message to list. Their buffers are parts of room.
func parseRequests(list []Operation, message, room []byte) []Operation {
	for len(message) > 0 {
		w, rest := cutHeader(message)
		e := Operation{Request: Request{w[0], pidns.HostPID(w[1]), uintptr(w[2]), uintptr(w[3])}, Buf: room[:w[4]]}
		n := copy(e.Buf, rest[:e.read(w[4])])
		list, message, room = append(list, e), rest[n:], room[w[4]:]
	}
	return list
}

func appendReplies(message []byte, list []Operation) []byte {
	for _, e := range list {
		if errno, failed := errors.AsType[unix.Errno](e.Err); failed {
			message = appendHeader(message, [5]int{0, int(errno)})
		} else {
			message = append(appendHeader(message, [5]int{e.Result}), e.Buf[:e.written(len(e.Buf), e.Result)]...)
		}
	}
	return message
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
	if n >= HeaderSize {
		return room[:n], false
	}
	return nil, errors.Is(err, unix.EINTR) || errors.Is(err, unix.EAGAIN)
}
