package tracee

import (
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// ask runs operations on the tracer's port, which it connects if need be. See [ptrace.ExchangeAll].
func (tr *tracer) ask(list ...ptrace.Operation) (first error) {
	if len(list) == 0 {
		return nil
	}
	if err := tr.connect(); err != nil {
		for i := range list {
			list[i].Err = err
		}
		return err
	}
	first = ptrace.ExchangeAll(tr.port, list)
	if first != nil && slices.ContainsFunc(list, func(e ptrace.Operation) bool { return errors.Is(e.Err, ptrace.ErrNoServer) }) {
		tr.group.astray.Store(true)
	}
	return first
}

// askEach runs the operations that add appends for each of the threads. It returns them by thread,
// and the first error. They are valid until the next call.
func (tr *tracer) askEach(threads []*Thread, add func([]ptrace.Operation, *Thread) []ptrace.Operation) ([][]ptrace.Operation, error) {
	list, ends := tr.operations[:0], make([]int, len(threads)+1)
	for i, t := range threads {
		list = add(list, t)
		ends[i+1] = len(list)
	}
	tr.operations = list
	byThread := make([][]ptrace.Operation, len(threads))
	for i := range threads {
		byThread[i] = list[ends[i]:ends[i+1]]
	}
	return byThread, tr.ask(list...)
}

// operation returns a ptrace request with a buffer.
func (t *Thread) operation(op int, addr uintptr, buf []byte) ptrace.Operation {
	return ptrace.Operation{Request: ptrace.Request{Op: op, Tid: t.Tid, Addr: addr}, Buf: buf}
}

// order returns a ptrace request without a buffer.
func (t *Thread) order(op int, data uintptr) ptrace.Operation {
	return ptrace.Operation{Request: ptrace.Request{Op: op, Tid: t.Tid, Data: data}}
}

// ask makes a ptrace request on t's tracer.
func (t *Thread) ask(op int, addr uintptr, buf []byte) (int, error) {
	list := []ptrace.Operation{t.operation(op, addr, buf)}
	err := t.tracer.ask(list...)
	return list[0].Result, err
}

func (t *Thread) ptrace(op int, data uintptr) error { return t.tracer.ask(t.order(op, data)) }

func (t *Thread) ptraceBuffer(op int, addr uintptr, buf []byte) error {
	return t.tracer.ask(t.operation(op, addr, buf))
}
