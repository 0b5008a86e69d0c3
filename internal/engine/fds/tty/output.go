package tty

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// Output that the line discipline has no room for waits in buffers. The kernel limits
// the buffers and not the bytes in them, so the same bytes may not fit a second time.
// They always do in the tightest packing there is, which these facts decide
// (drivers/tty/tty_buffer.c):
//
//   - A write that the last buffer has no room for gets a new one of twice its size.
//     Sizes go from smallWrite to largeWrite.
//   - A new buffer is refused once the sizes add up to more than 8192.
//   - But one of the smallest size that has been used before is never refused.
//   - The last buffer is kept and counted even when it has been read.
const smallWrite, largeWrite = 256, 1792

// packing is the writes that fill buffers to exactly the limit, and then a largest one more.
var packing = []int{
	largeWrite, largeWrite, largeWrite, largeWrite, largeWrite, largeWrite, largeWrite, largeWrite,
	1024, 1024, largeWrite, largeWrite,
}

// patience bounds each wait for the kernel's worker to move bytes.
const patience = 10 * time.Second

// canRefill reports whether fillOutput can go past the line discipline.
func (p Pair) canRefill() bool {
	flags, err := unix.FcntlInt(uintptr(p.Slave), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_NONBLOCK != 0
}

// fillOutput makes data readable from the master. The queue must be empty and prepared, and output unprocessed.
func (p Pair) fillOutput(data []byte) error {
	if len(data) <= disciplineRoom {
		return inject(p.Master, data...)
	}
	return errors.Join(inject(p.Master, data[:disciplineRoom]...), p.pack(data[disciplineRoom:]))
}

// pack writes what a full line discipline has no room for, after prepareBuffers.
func (p Pair) pack(data []byte) error {
	for i := 0; len(data) > 0; i++ {
		n := smallWrite
		if i < len(packing) {
			n = packing[i]
		}
		n = min(n, len(data))
		if err := p.write(data[:n]); err != nil {
			return fmt.Errorf("queue the last %d bytes: %w", len(data), err)
		}
		data = data[n:]
	}
	return nil
}

// prepareBuffers passes filler through the queue, so that all the small buffers there
// can be have been used, and the last buffer has no room left.
func (p Pair) prepareBuffers() (err error) {
	filler := make([]byte, disciplineRoom+1)
	discard := func() {
		_, e := drain(p.Master, filler)
		err = errors.Join(err, e)
	}
	useUpLast := func() {
		// After the first two, the third cannot fit and starts a buffer that the fourth fills.
		for _, n := range []int{largeWrite, 1, largeWrite, largeWrite} {
			err = errors.Join(err, p.write(filler[:n]))
			discard()
		}
	}
	useUpLast()
	err = errors.Join(err, inject(p.Master, filler[:disciplineRoom]...))
	const smallBuffers = 8192/smallWrite + 1
	for i := 0; i < 2*smallBuffers && err == nil; i++ {
		err = p.write(filler[:smallWrite])
	}
	discard()
	useUpLast()
	return err
}

// write waits out the refusals that last until the kernel has freed a buffer that was read.
func (p Pair) write(data []byte) error {
	for deadline := time.Now().Add(patience); len(data) > 0; {
		n, err := unix.Write(p.Slave, data)
		if errors.Is(err, unix.EAGAIN) && time.Now().Before(deadline) {
			time.Sleep(50 * time.Microsecond)
			continue
		} else if err != nil {
			return err
		}
		data = data[n:]
	}
	return nil
}
