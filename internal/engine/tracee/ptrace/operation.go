package ptrace

import (
	"cmp"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A Port takes requests to the thread that the kernel knows as the tracer.
type Port interface {
	// exchange runs operations that fit one message, as [RunOperations] does.
	exchange(list []Operation)
}

// A Request is one of ptrace's, or one of those below. A buffer takes the place of its data.
type Request struct {
	Op         int
	Tid        pidns.HostPID
	Addr, Data uintptr
}

const (
	// OpWait is waitid for tid, with the flags in data.
	OpWait = -1 - iota
	// OpDivert is PTRACE_SETREGS for the start of injected code, whose last system call returns to addr.
	// The registers in the buffer are followed by those, and the signal mask, that the thread is to go on with.
	// Any options in data are set first.
	OpDivert
	// OpBegin has the tree's clock offset in addr and its count of filters in data, and its root as tid. It returns the tracer's id.
	OpBegin
	// OpStake has tid killed if the caller dies, or nothing for 0.
	OpStake
	// OpPledge adds data, 1 or -1, to the errands that are under way. It comes from those, and has no reply: see [TellPledge].
	OpPledge
	// OpRest readies the only tracer of a group for another, unless it still holds something. It returns 1 if so.
	OpRest
	// OpEnd ends the tracer, and has no reply.
	OpEnd
	// OpRead and OpWrite use tid's memory at addr, whatever its protection. They return the count of bytes, which may be short.
	OpRead
	OpWrite
)

// An exchange with the ptrace server costs several times as much as a request. So the steps for one
// thread, and the same steps for many, go as one list. See journal/large-trees.md.

// An Operation is a request with its buffer and its outcome. A port's refusal is a [unix.Errno].
type Operation struct {
	Request
	Buf    []byte
	Result int
	Err    error
}

// RunOperations makes requests in order. One that directly follows a failure for the
// same thread is not made, and fails alike.
func RunOperations(list []Operation, do func(Request, []byte) (int, error)) {
	for i := range list {
		if e := &list[i]; i == 0 || !e.inherit(&list[i-1]) {
			e.Result, e.Err = do(e.Request, e.Buf)
		}
	}
}

func (e *Operation) inherit(previous *Operation) (failed bool) {
	if previous.Tid == e.Tid {
		e.Err = previous.Err
	}
	return e.Err != nil
}

// AfterRequest, if set, lets a test end the tracer at each step in turn. Each request then goes alone.
var AfterRequest func()

// Outcome returns the error, if any, of operations that were run for one thread.
func Outcome(list []Operation) error { return list[len(list)-1].Err }

// AskOne makes one request. Its error is the kernel's own, or [ErrNoServer].
func AskOne(p Port, r Request, buf []byte) (int, error) {
	list := []Operation{{Request: r, Buf: buf}}
	p.exchange(list)
	return list[0].Result, list[0].Err
}

// Waiting returns a request for the thread's latest stop or its end, if any, which does not block.
func Waiting(tid pidns.HostPID, flags int) Operation {
	return Operation{Request: Request{Op: OpWait, Tid: tid, Data: uintptr(flags | unix.WEXITED | unix.WNOHANG | unix.WALL)}, Buf: make([]byte, amd64.SiginfoSize)}
}

// EventIn returns the event in the buffer of an [OpWait].
func EventIn(info []byte) Event {
	return Event{code: int32(le.Uint32(info[8:])), Status: int32(le.Uint32(info[24:]))}
}

// WaitEvent makes the request that [Waiting] returns.
func WaitEvent(p Port, tid pidns.HostPID, flags int) (Event, error) {
	e := Waiting(tid, flags)
	_, err := AskOne(p, e.Request, e.Buf)
	return EventIn(e.Buf), err
}

// Peek returns a thread's current stop, or reaps it if it has died.
func Peek(p Port, tid pidns.HostPID) (Event, error) {
	e, err := WaitEvent(p, tid, unix.WNOWAIT)
	if err == nil && e.IsExit() {
		_, err = WaitEvent(p, tid, 0)
	}
	return e, err
}

// ExchangeAll runs any number of operations, in as few messages as they fit, and returns the first error.
// That of a thread which has died is [hostproc.ErrGone].
func ExchangeAll(p Port, list []Operation) (first error) {
	for from, to := 0, 1; from < len(list); from, to = to, to+1 {
		if from > 0 && list[from].inherit(&list[from-1]) {
			continue
		}
		for size := HeaderSize + len(list[from].Buf); to < len(list) && AfterRequest == nil; to++ {
			if size += HeaderSize + len(list[to].Buf); size > LargestMessage {
				break
			}
		}
		if p.exchange(list[from:to]); AfterRequest != nil {
			AfterRequest()
		}
	}
	for i := range list {
		list[i].Err = hostproc.Gone(list[i].Err)
		first = cmp.Or(first, list[i].Err)
	}
	return first
}
