package tracee

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// WithFD makes a call in the process's memory that returns a descriptor, and passes that to use, which must make no calls.
// The program keeps nothing of it, even if the tracer dies.
func (p *Process) WithFD(use func(holder *Process, fd int), nr uintptr, args ...uint64) error {
	t := p.Caller()
	err := t.do(func() error {
		return t.callAndUndo(func(code *amd64.Program) {
			code.Syscall(nr, args...)
			code.Emit(0x48, 0x89, 0xc7) // MOV RDI, RAX
			code.Syscall(unix.SYS_CLOSE)
		}, func(r inject.Result) error { use(p, int(r.Value)); return nil })
	})
	if errors.Is(err, unix.EMFILE) { // A child that shares its memory can have descriptors of its own.
		call := inject.NewCall(nr)
		for _, arg := range args {
			call.Args = append(call.Args, arg)
		}
		err = p.withChild(func(child *Thread) error {
			r, err := child.stepLocked(inject.NewCall(unix.SYS_CLOSE_RANGE, 0, ^uint32(0), unix.CLOSE_RANGE_UNSHARE))
			if err == nil && r.Err == nil {
				r, err = child.stepLocked(call)
			}
			if err = errors.Join(err, r.Err); err == nil {
				use(child.Process, int(r.Value))
			}
			return err
		})
	}
	if err != nil {
		return t.callError(nr, err)
	}
	return nil
}

const childFlags = unix.CLONE_VM | unix.CLONE_FILES

// withChild calls f, on the tracer and with the space locked, for a child that shares p's memory and descriptors.
// That sends no signal, and p reaps it afterwards, even if the tracer dies.
func (p *Process) withChild(f func(child *Thread) error) error {
	if err := p.checkForks(); err != nil {
		return err
	}
	t := p.Caller()
	return t.do(func() error {
		err := t.mapScratch()
		if err == nil && !p.made {
			err = t.setOptions(cloneOptions)
		}
		if err != nil {
			return err
		}
		return t.callAndUndo(func(code *amd64.Program) {
			code.Syscall(unix.SYS_CLONE, childFlags, 0, 0, 0, 0)
			code.ExitIfChild()
			emitReapResult(code)
		}, func(cloned inject.Result) error {
			child, err := t.receive(cloned, childFlags, true)
			if err == nil {
				err = f(child)
			}
			return errors.Join(err, child.Process.Kill())
		})
	})
}

// callAndUndo makes the two calls that emit writes, and runs between after a successful first one.
// Without its tracer the thread makes the second by itself. It runs on t's tracer.
func (t *Thread) callAndUndo(emit func(*amd64.Program), between func(inject.Result) error) error {
	t.Process.space.mu.Lock()
	defer t.Process.space.mu.Unlock()
	base, err := t.placeForCallLocked(0)
	if err != nil {
		return err
	}
	code := amd64.Program{Base: base}
	emit(&code)
	code.Epilogue(t.Regs, t.Mask)
	var failure error
	err = t.divert(&code, base, func() error {
		r, err := t.finishCall()
		if failure = r.Err; err != nil || failure != nil {
			return err
		}
		failure = between(r)
		if t.Process.made { // Its child has run from the same place.
			err = t.Process.install(&code)
		}
		if err == nil {
			_, err = t.finishCall()
		}
		return err
	})
	return errors.Join(err, failure)
}

// emitReapResult emits a wait for the child whose id the last call returned. It fails
// at once if that call did.
func emitReapResult(p *amd64.Program) {
	p.Emit(0x48, 0x89, 0xc6) // MOV RSI, RAX
	p.Set(amd64.RDI, unix.P_PID)
	p.Set(amd64.RDX, 0)
	p.Set(amd64.R10, unix.WEXITED|unix.WALL)
	p.Set(amd64.R8, 0)
	p.Syscall(unix.SYS_WAITID)
}
