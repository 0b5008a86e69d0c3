package tracee

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// An exchange with the ptrace server costs several times as much as a request. So the steps for one
// thread, and the same steps for many, go as one list. See journal/large-trees.md.

// An operation is a request with its buffer and its outcome. A port's refusal is a [unix.Errno].
type operation struct {
	request
	buf    []byte
	result int
	err    error
}

// runOperations makes requests in order. One that directly follows a failure for the
// same thread is not made, and fails alike.
func runOperations(list []operation, do func(request, []byte) (int, error)) {
	for i := range list {
		if e := &list[i]; i == 0 || !e.inherit(&list[i-1]) {
			e.result, e.err = do(e.request, e.buf)
		}
	}
}

func (e *operation) inherit(previous *operation) (failed bool) {
	if previous.tid == e.tid {
		e.err = previous.err
	}
	return e.err != nil
}

// afterRequest, if set, lets a test end the tracer at each step in turn. Each request then goes alone.
var afterRequest func()

// ask runs operations on the tracer's port, which it connects if need be. See [ptrace.ExchangeAll].
func (tr *tracer) ask(list ...operation) (first error) {
	if len(list) == 0 {
		return nil
	}
	if err := tr.connect(); err != nil {
		for i := range list {
			list[i].err = err
		}
		return err
	}
	first = exchangeAll(tr.port, list)
	if first != nil && slices.ContainsFunc(list, func(e operation) bool { return errors.Is(e.err, errNoServer) }) {
		tr.group.astray.Store(true)
	}
	return first
}

// askEach runs the operations that add appends for each of the threads. It returns them by thread,
// and the first error. They are valid until the next call.
func (tr *tracer) askEach(threads []*Thread, add func([]operation, *Thread) []operation) ([][]operation, error) {
	list, ends := tr.operations[:0], make([]int, len(threads)+1)
	for i, t := range threads {
		list = add(list, t)
		ends[i+1] = len(list)
	}
	tr.operations = list
	byThread := make([][]operation, len(threads))
	for i := range threads {
		byThread[i] = list[ends[i]:ends[i+1]]
	}
	return byThread, tr.ask(list...)
}

// outcome returns the error, if any, of operations that were run for one thread.
func outcome(list []operation) error { return list[len(list)-1].err }

func askOne(p port, r request, buf []byte) (int, error) {
	list := []operation{{request: r, buf: buf}}
	p.exchange(list)
	return list[0].result, list[0].err
}

// operation returns a ptrace request with a buffer.
func (t *Thread) operation(op int, addr uintptr, buf []byte) operation {
	return operation{request: request{op: op, tid: t.Tid, addr: addr}, buf: buf}
}

// order returns a ptrace request without a buffer.
func (t *Thread) order(op int, data uintptr) operation {
	return operation{request: request{op: op, tid: t.Tid, data: data}}
}

// ask makes a ptrace request on t's tracer.
func (t *Thread) ask(op int, addr uintptr, buf []byte) (int, error) {
	list := []operation{t.operation(op, addr, buf)}
	err := t.tracer.ask(list...)
	return list[0].result, err
}

func (t *Thread) ptrace(op int, data uintptr) error { return t.tracer.ask(t.order(op, data)) }

func (t *Thread) ptraceBuffer(op int, addr uintptr, buf []byte) error {
	return t.tracer.ask(t.operation(op, addr, buf))
}

// waiting returns a request for the thread's latest stop or its end, if any, which does not block.
func waiting(tid pidns.HostPID, flags int) operation {
	return operation{request: request{op: opWait, tid: tid, data: uintptr(flags | unix.WEXITED | unix.WNOHANG | unix.WALL)}, buf: make([]byte, siginfoSize)}
}

func eventIn(info []byte) event {
	return event{code: int32(le.Uint32(info[8:])), status: int32(le.Uint32(info[24:]))}
}

// waitEvent makes the request that [waiting] returns.
func waitEvent(p port, tid pidns.HostPID, flags int) (event, error) {
	e := waiting(tid, flags)
	_, err := askOne(p, e.request, e.buf)
	return eventIn(e.buf), err
}

// peek returns a thread's current stop, or reaps it if it has died.
func peek(p port, tid pidns.HostPID) (event, error) {
	e, err := waitEvent(p, tid, unix.WNOWAIT)
	if err == nil && e.isExit() {
		_, err = waitEvent(p, tid, 0)
	}
	return e, err
}

// exchangeAll runs any number of operations, in as few messages as they fit, and returns the first error.
// That of a thread which has died is [hostproc.ErrGone].
func exchangeAll(p port, list []operation) (first error) {
	for from, to := 0, 1; from < len(list); from, to = to, to+1 {
		if from > 0 && list[from].inherit(&list[from-1]) {
			continue
		}
		for size := headerSize + len(list[from].buf); to < len(list) && afterRequest == nil; to++ {
			if size += headerSize + len(list[to].buf); size > largestMessage {
				break
			}
		}
		if p.exchange(list[from:to]); afterRequest != nil {
			afterRequest()
		}
	}
	for i := range list {
		list[i].err = gone(list[i].err)
		first = cmp.Or(first, list[i].err)
	}
	return first
}
