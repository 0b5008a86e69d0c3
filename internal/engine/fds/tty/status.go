package tty

import (
	"errors"

	"golang.org/x/sys/unix"
)

// In packet mode the master reads a byte of status before anything else. A read takes it away, and a refill would add to it.
// So a terminal that has one is copied from the kernel's memory, and a restore does again what each bit tells of.
// See journal/bugs/inventory-E1-refused-states.md.

// FillPackets is like Fill, and leaves the terminal in packet mode with q's status. That has a further notice
// of the true modes or flow if the input, or much output, came after a flush or the end of EXTPROC.
func (p Pair) FillPackets(q Queues) error {
	return p.withSlave(func(p Pair) error {
		modes, err := p.modes()
		if err != nil {
			return err
		}
		has := func(bits byte) bool { return q.Status&bits != 0 }
		unstopped := q
		unstopped.Stop = Flowing
		losesInput := has(unix.TIOCPKT_FLUSHREAD) || has(unix.TIOCPKT_IOCTL) && modes.Lflag&unix.EXTPROC == 0
		steps := []func() error{
			func() error { return p.fillPrepared(unstopped) },
			func() error { return p.notify(q.Status, modes) },
		}
		if losesInput && len(q.Lines)+len(q.Input) > 0 || has(unix.TIOCPKT_FLUSHWRITE) && len(q.Output) > disciplineRoom {
			steps[0], steps[1] = steps[1], steps[0]
		}
		if err := errors.Join(p.prepare(q), steps[0](), steps[1](), p.suspend(q.Stop, modes)); err != nil || q.Status != 0 {
			return err
		}
		return errors.Join(p.setPacket(0), p.setPacket(1)) // which clears the notice of the stop
	})
}

func (p Pair) setPacket(on int) error { return unix.IoctlSetPointerInt(p.Master, unix.TIOCPKT, on) }

// notify starts packet mode, and causes all of status but a stop. Output must flow.
func (p Pair) notify(status byte, modes *unix.Termios) error {
	err := p.setPacket(1)
	call := func(request uint, arg int) { err = errors.Join(err, unix.IoctlSetInt(p.Slave, request, arg)) }
	other := *modes
	if status&unix.TIOCPKT_IOCTL != 0 {
		other.Lflag |= unix.EXTPROC
	}
	if status&unix.TIOCPKT_DOSTOP != 0 {
		other.Iflag &^= unix.IXON
	}
	if status&unix.TIOCPKT_NOSTOP != 0 {
		other.Iflag |= unix.IXON
		other.Cc[unix.VSTART], other.Cc[unix.VSTOP] = keyStart, keyStop
	}
	if status&(unix.TIOCPKT_IOCTL|unix.TIOCPKT_DOSTOP|unix.TIOCPKT_NOSTOP) != 0 {
		err = errors.Join(err, p.setModes(&other), p.setModes(modes))
	}
	if status&unix.TIOCPKT_FLUSHREAD != 0 {
		call(unix.TCFLSH, unix.TCIFLUSH)
	}
	if status&unix.TIOCPKT_FLUSHWRITE != 0 {
		call(unix.TCFLSH, unix.TCOFLUSH)
	}
	if status&unix.TIOCPKT_START != 0 {
		call(unix.TCXONC, unix.TCOOFF)
		call(unix.TCXONC, unix.TCOON)
	}
	return err
}
