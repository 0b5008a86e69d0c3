package tty

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nscall"
)

// ErrUnsettled is returned while a terminal holds something that could not be put
// back as it was. It passes when the terminal's users read.
var ErrUnsettled = errors.New("terminal has unread status or full input that cannot be copied")

// Peek returns what waits in the terminal, and leaves it there.
func (p Pair) Peek(shield nscall.Shield) (Queues, error) { return p.peek(shield, false) }

// PeekQuietly is for a terminal that signals its users about I/O, as a refill would. It copies from the kernel's memory where it can.
func (p Pair) PeekQuietly(shield nscall.Shield) (Queues, error) { return p.peek(shield, true) }

func (p Pair) peek(shield nscall.Shield, quietly bool) (Queues, error) {
	ends := []int{p.Master}
	unread := p.hasStatus()
	quietly = quietly || unread
	if p.Slave >= 0 {
		if idle, _, err := p.inspect(); idle || err != nil && !unread {
			return Queues{}, err
		}
		ends = append(ends, p.Slave)
	}
	modes, err := p.modes()
	if err != nil {
		return Queues{}, err
	}
	input, output, err := p.settle(quietly)
	if err != nil {
		return Queues{}, err
	}
	if p.Slave >= 0 && !unread && input != nil && input.head == input.tail && len(input.behind) == 0 && waiting(p.Master) == 0 && !p.blocked() {
		return Queues{}, nil // Not even a line is being typed. A shield would need more threads stopped.
	}
	if quietly && input != nil && (input.stop == Flowing || len(input.behind) == 0 && input.head-input.tail < disciplineRoom) { // A key must fit.
		var in, out Queues
		if input.copyInput(&in, canonical(modes)) == nil && output.copyInput(&out, false) == nil {
			if in.Output, in.Stop = out.Input, input.stop; unread {
				in.Status = input.status
			}
			return in, nil
		}
	}
	var known hints
	if input != nil {
		known = hints{Flows: input.stop == Flowing, Full: len(input.behind) > 0}
	}
	seen, err := peekJob.Run(shield, known, ends...)
	switch {
	case err != nil:
	case seen.Unsettled:
		err = ErrUnsettled
	case seen.Full:
		err = input.copyInput(&seen.Queues, canonical(modes))
	}
	return seen.Queues, err
}

// hints are what the kernel's memory has shown: that output Flows, and that input is Full.
type hints struct{ Flows, Full bool }

// A sight is what the keeper has seen of a terminal. It leaves input alone that is Full.
type sight struct {
	Queues
	Full, Unsettled bool
}

var peekJob = nscall.NewJob("terminal", func(known hints, ends []int) (s sight, err error) {
	ends = append(slices.Clip(ends), -1) // The keeper has a further descriptor behind them.
	err = Pair{ends[0], ends[1]}.withSlave(func(p Pair) (err error) {
		_, s.Full, err = p.inspect()
		if s.Full = s.Full || known.Full; s.Full && !known.Flows {
			err = ErrUnsettled // Only a key restarts some output, and there is no room for one.
		} else if err == nil {
			s.Queues, err = p.takeAndReturn(s.Full)
		}
		if s.Unsettled = errors.Is(err, ErrUnsettled); s.Unsettled {
			return nil
		}
		return err
	})
	return s, err
})

// inspect reports whether nothing can be waiting, and whether the input looks like more than the line
// discipline holds. Reading that would have the rest processed. Only [Pair.settle] can rule it out.
// It may return ErrUnsettled.
func (p Pair) inspect() (idle, full bool, err error) {
	modes, err := p.modes()
	if err != nil {
		return false, false, err
	}
	input := waiting(p.Slave)
	// In canonical mode the line being typed is not counted.
	full = input > disciplineRoom-8 || canonical(modes) && input > disciplineRoom/2 ||
		input > 0 && Poll(p.Master, unix.POLLOUT)&unix.POLLOUT == 0
	if p.hasStatus() || waiting(p.Master) == disciplineRoom && !p.canRefill() {
		return false, false, ErrUnsettled
	}
	return input == 0 && waiting(p.Master) == 0 && !p.blocked() && !canonical(modes), full, nil
}

func (p Pair) hasStatus() bool { return Poll(p.Master, unix.POLLPRI)&unix.POLLPRI != 0 }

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
