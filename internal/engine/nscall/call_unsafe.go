// Package nscall makes system calls on an actor's kernel objects from the worker.
//
// Some state can be read only by changing an object and changing it back. An
// Batch or a Job does that in another process, which finishes even if the worker is killed.
package nscall

import (
	"errors"
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Batch is a list of system calls, of which none may block. The process that
// makes them shares the caller's memory and descriptors, and goes on after a call
// that fails. The zero value is an empty list.
type Batch struct {
	calls  []*Call
	pinner runtime.Pinner
}

// A Call is one of a Batch's calls.
type Call struct {
	nr     uintptr
	args   []any
	result *int
	after  *Call
}

// IfZero has c made only if an earlier call returned zero. Otherwise it fails with EINTR.
func (c *Call) IfZero(earlier *Call) { c.after = earlier }

// Output stands for a pointer to a number that a call writes. As an argument of
// one later call, Value stands for that number.
type Output struct{ slot *uintptr }

// Value returns the argument that stands for what was written to o.
func (o *Output) Value() any { return value{o} }

type value struct{ of *Output }

// A step is a call as runInChild reads it.
type step struct {
	nr     uintptr
	args   [5]uintptr
	result *int
	own    int
	skip   *int // if it points at anything but zero
}

//go:noescape
func runInChild(steps *step, n int) (pid int)

// Add appends a call with up to five arguments. Each is an int, a []byte, a
// *unix.Msghdr, an *Output or its Value, or an earlier *Call, which stands for
// its result and may do so once.
func (e *Batch) Add(nr uintptr, args ...any) *Call {
	c := &Call{nr: nr, args: args}
	e.calls = append(e.calls, c)
	return c
}

// link lays out the calls. It goes backwards, so that a call can write straight
// into the arguments of a later one.
func (e *Batch) link() []step {
	steps := make([]step, 1+len(e.calls))
	e.pinner.Pin(&steps[0])
	// Leave the worker's process group, which may be killed as one.
	steps[0] = step{nr: unix.SYS_SETSID, result: &steps[0].own}
	for i := len(e.calls) - 1; i >= 0; i-- {
		c, s := e.calls[i], &steps[1+i]
		if c.result == nil {
			c.result = &s.own
		}
		*c.result = -int(unix.EINTR)
		s.nr, s.result = c.nr, c.result
		for j, arg := range c.args {
			switch slot := &s.args[j]; v := arg.(type) {
			case int:
				*slot = uintptr(v)
			case []byte:
				*slot = e.pin(unsafe.Pointer(unsafe.SliceData(v)))
			case *unix.Msghdr:
				*slot = e.pin(unsafe.Pointer(v))
			case *Call:
				v.result = (*int)(unsafe.Pointer(slot))
			case value:
				v.of.slot = slot
			case *Output:
				*slot = uintptr(unsafe.Pointer(v.slot))
			default:
				panic(fmt.Sprintf("errand: argument of type %T", arg))
			}
		}
	}
	for i, c := range e.calls {
		if c.after != nil {
			steps[1+i].skip = c.after.result
		}
	}
	return steps
}

func (e *Batch) pin(p unsafe.Pointer) uintptr {
	e.pinner.Pin(p)
	return uintptr(p)
}

// A Shield keeps the actor from running while f does. If the caller dies, it does so for as long as
// any process has the descriptor latch, unless that is -1. [tracee.Process.Shield] is one.
type Shield func(f func(latch int) error) error

// Run makes the calls behind the shield. Its error is not about any one of them.
// It may be called once.
func (e *Batch) Run(shield Shield) error {
	return shield(func(int) error { return e.run() }) // Its process shares the latch.
}

func (e *Batch) run() error {
	steps := e.link()
	defer e.pinner.Unpin()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The child inherits the mask, and must not run Go's handlers.
	all, old := unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, unix.Sigset_t{}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &old); err != nil {
		return err
	}
	pid := runInChild(&steps[0], len(steps))
	err := unix.PthreadSigmask(unix.SIG_SETMASK, &old, nil)
	if pid < 0 {
		return fmt.Errorf("start process: %w", unix.Errno(-pid))
	}
	go reap(pid)
	return err
}

func reap(pid int) {
	for {
		if _, err := unix.Wait4(pid, nil, unix.WCLONE, nil); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// Result returns what the call returned. Call it after Run.
func (c *Call) Result() (int, error) {
	if *c.result < 0 {
		return 0, unix.Errno(-*c.result)
	}
	return *c.result, nil
}

// Get returns the number that was written. Call it after Run.
func (o *Output) Get() int { return int(*o.slot) }
