package tty

import (
	"bytes"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// Columns are where the line discipline takes the cursor to be, by which it expands and erases tabs.
type Columns struct {
	// Cursor is the present one, and Line that at which the line being typed began.
	Cursor, Line uint32 `cbor:",omitempty"`
}

// Columns returns those of the terminal. They are zero on a host that does not show its kernel's memory.
func (p Pair) Columns() Columns {
	at, err := offsets()
	if err != nil {
		return Columns{}
	}
	var r kernel.Reader
	_, slave := at.terminals(&r, p.Master)
	d := r.Pointer(slave + at.discipline)
	if c := (Columns{uint32(r.Number(d+at.column, 4)), uint32(r.Number(d+at.lineColumn, 4))}); r.Err == nil {
		return c
	}
	return Columns{}
}

// SetColumns gives c to a new terminal, whose modes it changes. Only output moves the cursor, so it passes some through.
func (p Pair) SetColumns(c Columns) error {
	if c == (Columns{}) {
		return nil
	}
	near := func(column uint32) int { // Only its place between two tab stops shows of a column that is far out.
		const far, tab = 1024, 8
		return int(min(column, far+column%tab))
	}
	return p.withSlave(func(p Pair) error {
		modes, err := p.modes()
		if err != nil {
			return err
		}
		modes.Iflag, modes.Oflag, modes.Lflag = 0, unix.OPOST, unix.ICANON|unix.ECHO
		line, cursor := near(c.Line), near(c.Cursor)
		onward, back := bytes.Repeat([]byte(" "), max(cursor-line-1, 0)), bytes.Repeat([]byte("\b"), max(line+1-cursor, 0))
		// The echo of a line's first key notes the column.
		err = errors.Join(p.setModes(modes), p.write(bytes.Repeat([]byte(" "), line)), inject(p.Slave, 'x'), p.write(append(onward, back...)))
		return errors.Join(err, unix.IoctlSetInt(p.Slave, unix.TCFLSH, unix.TCIFLUSH), unix.IoctlSetInt(p.Master, unix.TCFLSH, unix.TCIFLUSH))
	})
}
