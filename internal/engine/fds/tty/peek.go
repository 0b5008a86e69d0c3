package tty

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/errand"
)

// ErrUnsettled is returned while a terminal holds something that could not be put
// back as it was. It passes when the terminal's users read.
var ErrUnsettled = errors.New("terminal has unread input or status")

// Peek returns what waits in the terminal, and leaves it there.
func (p Pair) Peek(shield errand.Shield) (Queues, error) {
	ends := []int{p.Master}
	if p.Slave >= 0 {
		if idle, err := p.inspect(); idle || err != nil {
			return Queues{}, err
		}
		ends = append(ends, p.Slave)
	}
	q, err := peekJob.Run(shield, struct{}{}, ends...)
	if err != nil {
		return Queues{}, err
	} else if q == nil {
		return Queues{}, ErrUnsettled
	}
	return *q, nil
}

// peekJob gives nil for a terminal that is unsettled.
var peekJob = errand.NewJob("terminal", func(_ struct{}, ends []int) (q *Queues, err error) {
	ends = append(ends, -1)
	err = Pair{ends[0], ends[1]}.withSlave(func(p Pair) error {
		if _, err := p.inspect(); errors.Is(err, ErrUnsettled) {
			return nil
		}
		taken, err := p.takeAndReturn()
		q = &taken
		return err
	})
	return q, err
})

// inspect reports whether nothing can be waiting, or returns ErrUnsettled.
func (p Pair) inspect() (idle bool, err error) {
	modes, err := unix.IoctlGetTermios(p.Master, unix.TCGETS2)
	if err != nil {
		return false, err
	}
	input := waiting(p.Slave)
	// Input behind a full line discipline could not be put back unprocessed.
	// In canonical mode the line being typed is not counted.
	full := input > disciplineRoom-8 || canonical(modes) && input > disciplineRoom/2 ||
		input > 0 && Poll(p.Master, unix.POLLOUT)&unix.POLLOUT == 0
	if full || Poll(p.Master, unix.POLLPRI)&unix.POLLPRI != 0 || waiting(p.Master) == disciplineRoom && !p.canRefill() {
		return false, ErrUnsettled
	}
	return input == 0 && waiting(p.Master) == 0 && !p.blocked() && !canonical(modes), nil
}

// withSlave calls f with a pair that has a slave. If it has to open one, that leaves no trace.
//
// Closing a slave hangs up its master, unless an open has just failed (drivers/tty/pty.c).
func (p Pair) withSlave(f func(Pair) error) (err error) {
	if p.Slave >= 0 {
		return f(p)
	}
	lock := func(on int) error { return unix.IoctlSetPointerInt(p.Master, unix.TIOCSPTLCK, on) }
	hungUp := Poll(p.Master, 0)&unix.POLLHUP != 0
	locked, err := unix.IoctlGetUint32(p.Master, unix.TIOCGPTLCK)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock(int(locked))) }()
	if err = lock(0); err != nil {
		return err
	}
	if p.Slave, err = OpenSlave(p.Master); err != nil {
		return err
	}
	defer unix.Close(p.Slave)
	if err = f(p); hungUp {
		return err
	}
	err = errors.Join(err, lock(1))
	if fd, refusal := OpenSlave(p.Master); refusal == nil {
		unix.Close(fd)
	}
	return err
}
