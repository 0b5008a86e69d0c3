package memory

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// takeUserfault returns a userfaultfd, with those events, for the address space of a stopped process, or -1.
func takeUserfault(p *tracee.Process, events uint64) (userfault, error) {
	fd, taking := -1, error(nil)
	err := p.InMemory().WithFD(func(holder *tracee.Process, remote int) { fd, taking = holder.TakeFD(remote) }, unix.SYS_USERFAULTFD, unix.O_CLOEXEC|unix.O_NONBLOCK|uffdUserModeOnly)
	if err = errors.Join(err, taking); err != nil {
		err = fmt.Errorf("userfaultfd: %w", err)
	} else {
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
