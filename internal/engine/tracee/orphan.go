package tracee

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// ForkOrphan is like Fork with CLONE_VM and CLONE_FILES, but the new process is the child
// of whoever adopts p's orphans. It is made by a child of p that sends no signal, and that
// p reaps at once, even if the tracer dies.
func (p *Process) ForkOrphan() (*Process, error) {
	if err := p.checkForks(); err != nil {
		return nil, err
	}
	t := p.Caller()
	var orphan *Thread
	err := t.do(func() error {
		if err := errors.Join(t.mapScratch(), t.setOptions(cloneOptions)); err != nil {
			return err
		}
		p.space.mu.Lock()
		defer p.space.mu.Unlock()
		niche, err := p.nicheLocked()
		if err != nil {
			return err
		}
		code := amd64.Program{Base: niche}
		code.Syscall(unix.SYS_CLONE, orphanFlags, 0, 0, 0, 0)
		code.ExitIfChild()
		emitReapResult(&code)
		code.Epilogue(t.Regs, t.Mask)
		var failure error
		err = t.divert(&code, niche, func() error {
			r, err := t.finishCall()
			if failure = r.Err; err != nil || failure != nil {
				return err
			}
			orphan, failure = t.begetLocked(r)
			_, err = t.finishCall()
			return err
		})
		return errors.Join(err, failure)
	})
	if err != nil {
		if orphan != nil {
			err = errors.Join(err, orphan.Process.Kill())
		}
		return nil, fmt.Errorf("fork an orphan of pid %d: %w", p.NSPid, err)
	}
	return orphan.Process, nil
}

const orphanFlags = unix.CLONE_VM | unix.CLONE_FILES

// begetLocked has the child that t has just cloned make one of its own, and ends the first.
func (t *Thread) begetLocked(cloned inject.Result) (grandchild *Thread, err error) {
	child, err := t.receive(cloned, orphanFlags, true)
	if err == nil {
		cloned, err = child.stepLocked(inject.NewCall(unix.SYS_CLONE, orphanFlags))
	}
	if err = errors.Join(err, cloned.Err); err == nil {
		grandchild, err = child.receive(cloned, orphanFlags, true)
	}
	return grandchild, errors.Join(err, child.Process.Kill())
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
