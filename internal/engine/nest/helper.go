package nest

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A Helper is a stopped fork that acts in namespaces which neither its parent nor the worker could enter and leave again.
type Helper struct {
	*tracee.Process
	parent *tracee.Process
}

// highestPid is the last id that every pid namespace has.
const highestPid = 32767

// NewHelper forks parent, whose children are so many pid namespaces below the actor's. The helper takes
// a high id that is not among avoid, and so does not change which ids the programs get.
// None of them can trace it: it is undumpable, and its memory belongs to the actor's user namespace.
func NewHelper(parent *tracee.Process, depth int, avoid map[int32]bool) (*Helper, error) {
	for id := int32(highestPid); ; id-- {
		if avoid[id] {
			continue
		}
		child, err := parent.Threads[0].CloneNested(0, slices.Repeat([]int32{id}, depth+1))
		if errors.Is(err, unix.EEXIST) {
			continue
		} else if err != nil {
			return nil, err
		}
		h := &Helper{child.Process, parent}
		if err := h.Run(inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0), KeepCapabilities()); err != nil {
			return nil, errors.Join(err, h.End())
		}
		return h, nil
	}
}

// KeepCapabilities returns the call after which a change of ids leaves a thread its capabilities.
func KeepCapabilities() inject.Call {
	const noSetuidFixup = 1 << 2
	return inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, noSetuidFixup)
}

// End kills and reaps the helper.
func (h *Helper) End() error { return Reap(h.parent.Threads[0], h.Process) }

// Reap kills a stopped child, and has its parent wait for it.
func Reap(parent *tracee.Thread, child *tracee.Process) error {
	return errors.Join(child.Kill(), parent.Run(inject.NewCall(unix.SYS_WAIT4, parent.PidOf(child), nil, unix.WALL)))
}

// WithHelper calls f with a helper from [NewHelper].
func WithHelper(parent *tracee.Process, depth int, f func(*tracee.Process) error) error {
	h, err := NewHelper(parent, depth, nil)
	if err != nil {
		return err
	}
	return errors.Join(f(h.Process), h.End())
}

// Join has a thread enter the namespace behind the caller's descriptor.
func Join(t *tracee.Thread, namespace int) error {
	given, err := t.Process.GiveFDs([]int{namespace})
	if err != nil {
		return err
	}
	var s script.Script
	s.Add("enter a namespace", unix.SYS_SETNS, given[0], 0)
	s.Add("close", unix.SYS_CLOSE, given[0])
	_, err = s.Run(t)
	return err
}

// SetCapabilities adds the call that sets those of a thread.
func SetCapabilities(s *script.Script, effective, permitted, inheritable uint64) {
	header, data := make([]byte, 8), make([]byte, 24)
	native.PutUint32(header, unix.LINUX_CAPABILITY_VERSION_3)
	for i, set := range []uint64{effective, permitted, inheritable} {
		native.PutUint32(data[4*i:], uint32(set))
		native.PutUint32(data[12+4*i:], uint32(set>>32))
	}
	s.Add("capabilities", unix.SYS_CAPSET, header, data)
}

// Open returns a descriptor for p's namespace of a kind.
func Open(p *tracee.Process, kind Kind) (int, error) {
	fd, err := unix.Open(p.Path("ns/"+kind.String()), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open a %v namespace: %w", kind, err)
	}
	return fd, nil
}

// InEndingPids calls f with the init of a new pid namespace, which ends when f returns.
func InEndingPids(init *tracee.Process, f func(*tracee.Process) error) error {
	first, err := init.Threads[0].CloneNested(unix.CLONE_NEWPID, nil)
	if err != nil {
		return err
	}
	return errors.Join(f(first.Process), Reap(init.Threads[0], first.Process))
}
