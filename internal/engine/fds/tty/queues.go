// Package tty reads and refills the bytes that wait in a pseudo-terminal.
//
// The kernel has no way to look at them without taking them. [Peek] therefore has an
// [operation.Job] take them and put them back.
// Everything here needs CAP_SYS_ADMIN, and a terminal whose
// users are stopped.
package tty

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// Queues is what waits in a terminal.
type Queues struct {
	// Lines are the finished lines of input in canonical mode, one for each read.
	Lines [][]byte `cbor:",omitempty"`
	// Input is the rest of the input: in canonical mode, the line being typed. What
	// the line discipline has no room for is as it was typed.
	Input []byte `cbor:",omitempty"`
	// Output waits for the master to read it.
	Output []byte `cbor:",omitempty"`
	Stop   Stop   `cbor:",omitempty"`
	// Status has the TIOCPKT_ bits that a master in packet mode has yet to read.
	Status byte `cbor:",omitempty"`
}

// A Stop says what has suspended a terminal's output.
type Stop int

// The ways in which output is suspended.
const (
	Flowing Stop = iota
	ByKey        // the stop character was typed
	ByCall       // tcflow(TCOOFF)
)

// A Pair is the two ends of a terminal. Slave is non-blocking, or -1 if none is open.
type Pair struct{ Master, Slave int }

const (
	// disciplineRoom is how many bytes the line discipline holds in each direction.
	// Any more wait behind it, unprocessed.
	disciplineRoom = 4095

	keyEOF, keyStart, keyStop, keyLiteral = 0x04, 0x11, 0x13, 0x16
)

func canonical(t *unix.Termios) bool { return t.Lflag&(unix.ICANON|unix.EXTPROC) == unix.ICANON }

// Poll returns which of the events hold for fd now.
func Poll(fd int, events int16) int16 {
	p := []unix.PollFd{{Fd: int32(fd), Events: events}}
	for {
		if _, err := unix.Poll(p, 0); !errors.Is(err, unix.EINTR) {
			return p[0].Revents
		}
	}
}

// waiting returns how many bytes a read of fd could give.
func waiting(fd int) int {
	Poll(fd, unix.POLLIN) // makes the kernel deliver what was just written
	n, _ := unix.IoctlGetInt(fd, unix.TIOCINQ)
	return n
}

func (p Pair) blocked() bool { return Poll(p.Slave, unix.POLLOUT)&unix.POLLOUT == 0 }

func (p Pair) modes() (*unix.Termios, error) { return unix.IoctlGetTermios(p.Master, unix.TCGETS2) }

func (p Pair) setModes(t *unix.Termios) error { return unix.IoctlSetTermios(p.Master, unix.TCSETS2, t) }

// takeAndReturn empties the terminal, or with leaveInput only its output, and fills it again.
func (p Pair) takeAndReturn(leaveInput bool) (q Queues, err error) {
	modes, err := p.modes()
	if err != nil {
		return q, err
	}
	if !leaveInput {
		err = p.takeInput(&q, modes)
		q.retype(modes)
	}
	if q.Lines == nil && q.Input == nil && waiting(p.Master) == 0 && !p.blocked() {
		return q, err
	}
	// Whatever fails from here on, what was taken goes back.
	packet, _ := unix.IoctlGetInt(p.Master, unix.TIOCGPKT)
	if packet != 0 {
		err = errors.Join(err, p.setPacket(0))
	}
	err = errors.Join(err, p.takeOutput(&q), p.restart(&q, modes))
	err = errors.Join(err, p.fill(q))
	if packet != 0 {
		err = errors.Join(err, p.setPacket(1))
	}
	return q, err
}

func (p Pair) takeInput(q *Queues, modes *unix.Termios) (err error) {
	buf := make([]byte, disciplineRoom+1)
	if canonical(modes) {
		for Poll(p.Slave, unix.POLLIN)&unix.POLLIN != 0 {
			n, err := unix.Read(p.Slave, buf)
			if err != nil {
				return fmt.Errorf("read a line: %w", err)
			}
			q.Lines = append(q.Lines, bytes.Clone(buf[:n]))
		}
		// The line being typed shows only outside canonical mode.
		raw := *modes
		raw.Lflag &^= unix.ICANON
		if err := p.setModes(&raw); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, p.setModes(modes)) }()
	}
	q.Input, err = drain(p.Slave, buf)
	return err
}

// retype turns canonical input that was taken, and that the line discipline has no room for, back into keys.
// There is such input where the host could not show that the terminal was full.
func (q *Queues) retype(modes *unix.Termios) {
	if !canonical(modes) {
		return
	}
	is := func(c byte, keys ...int) bool {
		return c != 0 && slices.ContainsFunc(keys, func(k int) bool { return modes.Cc[k] == c })
	}
	room, fit := disciplineRoom, 0
	for ; fit < len(q.Lines); fit++ {
		n := len(bytes.TrimSuffix(q.Lines[fit], []byte("\n"))) + 1
		if n > room {
			break
		}
		room -= n
	}
	var keys []byte
	add := func(text []byte) {
		for _, c := range text {
			special := c == '\n' || c == '\r' || is(c, unix.VINTR, unix.VQUIT, unix.VSUSP, unix.VSTART, unix.VSTOP,
				unix.VERASE, unix.VWERASE, unix.VKILL, unix.VREPRINT, unix.VLNEXT, unix.VEOF, unix.VEOL, unix.VEOL2)
			if special && len(keys) >= room && modes.Lflag&unix.IEXTEN != 0 && modes.Cc[unix.VLNEXT] != 0 {
				keys = append(keys, modes.Cc[unix.VLNEXT])
			}
			keys = append(keys, c)
		}
	}
	for _, line := range q.Lines[fit:] {
		end := modes.Cc[unix.VEOF]
		if n := len(line) - 1; n >= 0 && (line[n] == '\n' || is(line[n], unix.VEOL, unix.VEOL2)) && len(keys)+n >= room {
			line, end = line[:n], line[n]
		}
		add(line)
		keys = append(keys, end)
	}
	add(q.Input)
	q.Lines, q.Input = q.Lines[:fit], keys
}

func (p Pair) takeOutput(q *Queues) (err error) {
	q.Output, err = drain(p.Master, make([]byte, disciplineRoom+1))
	return err
}

func drain(fd int, buf []byte) (all []byte, err error) {
	for waiting(fd) > 0 {
		n, err := unix.Read(fd, buf)
		if err != nil {
			return all, fmt.Errorf("read: %w", err)
		}
		all = append(all, buf[:n]...)
	}
	return all, nil
}

// restart lets suspended output flow, and learns from what works why it was
// suspended. The output queue must be empty.
func (p Pair) restart(q *Queues, modes *unix.Termios) error {
	if !p.blocked() {
		return nil
	}
	q.Stop = ByCall
	if err := unix.IoctlSetInt(p.Slave, unix.TCXONC, unix.TCOON); err != nil || !p.blocked() {
		return err
	}
	q.Stop = ByKey
	return p.press(keyStart, modes)
}

// press types a flow control key.
func (p Pair) press(key byte, modes *unix.Termios) error {
	flow := plain(modes)
	flow.Iflag = unix.IXON
	flow.Cc[unix.VSTART], flow.Cc[unix.VSTOP] = keyStart, keyStop
	return errors.Join(p.setModes(&flow), inject(p.Slave, key), p.setModes(modes))
}

// plain returns modes under which bytes pass unchanged and unechoed. It keeps
// canonical mode, because a change of that forgets where lines end.
func plain(modes *unix.Termios) unix.Termios {
	t := *modes
	t.Iflag, t.Oflag = 0, 0
	t.Lflag = t.Lflag&(unix.ICANON|unix.EXTPROC) | unix.IEXTEN
	clear(t.Cc[:])
	t.Cc[unix.VEOF], t.Cc[unix.VLNEXT] = keyEOF, keyLiteral
	return t
}

// Fill puts q into an empty terminal that has its final modes and is not in packet mode.
func (p Pair) Fill(q Queues) error {
	return p.withSlave(func(p Pair) error { return p.fill(q) })
}

func (p Pair) fill(q Queues) error { return errors.Join(p.prepare(q), p.fillPrepared(q)) }

// prepare makes room for q's output. It reads from the master.
func (p Pair) prepare(q Queues) error {
	if len(q.Output) <= disciplineRoom {
		return nil
	}
	modes, err := p.modes()
	if err != nil {
		return err
	}
	return errors.Join(p.setModes(new(plain(modes))), p.prepareBuffers(), p.setModes(modes))
}

func (p Pair) fillPrepared(q Queues) error {
	modes, err := p.modes()
	if err != nil {
		return err
	}
	if err := p.setModes(new(plain(modes))); err != nil {
		return err
	}
	return errors.Join(p.fillInput(q, canonical(modes)), p.fillOutput(q.Output), p.setModes(modes), p.suspend(q.Stop, modes))
}

// suspend stops flowing output in that way.
func (p Pair) suspend(how Stop, modes *unix.Termios) error {
	switch how {
	case ByKey:
		return p.press(keyStop, modes)
	case ByCall:
		return unix.IoctlSetInt(p.Slave, unix.TCXONC, unix.TCOOFF)
	}
	return nil
}

func (p Pair) fillInput(q Queues, canonical bool) error {
	var keys []byte
	quote := func(text []byte) {
		for _, c := range text {
			if canonical && (c == '\n' || c == keyEOF || c == keyLiteral) {
				keys = append(keys, keyLiteral)
			}
			keys = append(keys, c)
		}
	}
	room, rest := disciplineRoom, q.Input
	for i, line := range q.Lines {
		text, newline := bytes.CutSuffix(line, []byte("\n"))
		if len(text) >= room && (i > 0 || len(text) > disciplineRoom) { // Only an older snapshot has such a line. It may be echoed again.
			rest = append(bytes.Join(q.Lines[i:], nil), q.Input...)
			break
		}
		room = max(room-len(text)-1, 0)
		quote(text)
		if newline {
			keys = append(keys, '\n')
		} else {
			keys = append(keys, keyEOF)
		}
	}
	room = min(room, len(rest))
	quote(rest[:room])
	if room == len(rest) {
		return inject(p.Slave, keys...)
	}
	return p.overfill(keys, rest[room:])
}

// overfill fills the line discipline with keys, and has the rest wait behind it.
func (p Pair) overfill(keys, rest []byte) error {
	modes, err := p.modes()
	if err != nil {
		return err
	}
	raw, backwards := *modes, Pair{Master: p.Slave, Slave: p.Master}
	if !backwards.canRefill() { // It is the actor's own master, and held just this much a moment ago.
		return errors.Join(inject(p.Slave, keys...), backwards.write(rest))
	}
	raw.Lflag &^= unix.ICANON
	return errors.Join(p.setModes(&raw), backwards.prepareBuffers(), p.setModes(modes), inject(p.Slave, keys...), backwards.pack(rest))
}
