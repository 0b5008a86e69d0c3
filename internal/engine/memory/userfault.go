package memory

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// takeUserfault returns a userfaultfd, with those events, for the address space of a stopped process, or -1.
func takeUserfault(p *tracee.Process, events uint64) (userfault, error) {
	p = p.InMemory()
	fd, err := askForUserfault(p)
	if fd < 0 && errors.Is(err, unix.EMFILE) {
		fd, err = askChildForUserfault(p)
	}
	if err == nil {
		if err = userfault(fd).handshake(events); err == nil {
			return userfault(fd), nil
		}
		err = fmt.Errorf("asynchronous write protection: %w", err)
	}
	if fd >= 0 {
		unix.Close(fd)
	}
	return -1, err
}

// askForUserfault returns a descriptor or -1, with or without an error.
func askForUserfault(p *tracee.Process) (int, error) {
	remote, err := p.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|unix.O_NONBLOCK|uffdUserModeOnly)
	if err != nil {
		return -1, fmt.Errorf("userfaultfd: %w", err)
	}
	fd, err := p.TakeFD(int(remote))
	_, closeErr := p.Syscall(unix.SYS_CLOSE, remote)
	return fd, errors.Join(err, closeErr)
}

// askChildForUserfault is for a process that has no free descriptor. A child that
// shares its memory has descriptors of its own. It sends no signal, and is reaped at once.
func askChildForUserfault(p *tracee.Process) (int, error) {
	child, err := p.Fork(unix.CLONE_VM | unix.CLONE_FILES)
	if err != nil {
		return -1, err
	}
	fd := -1
	if err = child.Run(inject.NewCall(unix.SYS_CLOSE_RANGE, 0, ^uint32(0), unix.CLOSE_RANGE_UNSHARE)); err == nil {
		fd, err = askForUserfault(child)
	}
	return fd, errors.Join(err, child.Kill(), p.Run(inject.NewCall(unix.SYS_WAIT4, child.OwnPid(), nil, unix.WALL)))
}
