package tracee

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// ForkOrphan is like Fork with CLONE_VM and CLONE_FILES, but the new process is the child
// of whoever adopts p's orphans. It is made by a child of p that sends no signal, and that
// p reaps at once, even if the tracer dies.
func (p *Process) ForkOrphan() (*Process, error) {
	var orphan *Thread
	err := p.withChild(func(child *Thread) error {
		cloned, err := child.stepLocked(inject.NewCall(unix.SYS_CLONE, childFlags))
		if err = errors.Join(err, cloned.Err); err == nil {
			orphan, err = child.receive(cloned, childFlags, true)
		}
		return err
	})
	if err != nil {
		if orphan != nil {
			err = errors.Join(err, orphan.Process.Kill())
		}
		return nil, fmt.Errorf("fork an orphan of pid %d: %w", p.NSPid, err)
	}
	return orphan.Process, nil
}
